# A connection kept its pages after a rolled-back write to an R\*Tree

A model found this, in the parts `sql` and `isolation`.

**How it showed.** A transaction wrote to an R\*Tree or `geopoly` table, and then met `RAISE(ROLLBACK)` or `OR ROLLBACK`. After that a fresh read could lack a commit, or show another strand's rows. On a leader, the next payment was confirmed and not stored, queued writes committed twice, and one strand's rows were written over another's. A host could miss a member's removal.

**Cause.** After such a rollback SQLite is in autocommit, but still has a read transaction. The pool asked only about autocommit. In that state the call that empties the page cache reports success and does nothing, so the pages went on to the next position or strand. A Writer then also reset the pager beneath the transaction, and its next `COMMIT` wrote no page.

**Fix.** Two guards, each enough alone. A connection is kept only if SQLite says that it has no transaction of any kind, no deferred violation and no temporary database. And its file changes only once its cache has been measured as empty; otherwise it is killed. The file itself now notes that SQLite has written to it, where each caller used to. [The options](../connection-reuse.md#showing-that-a-connection-is-clean) are with the design.

The same search found that all past states shared one epoch, so after a change of history `export --at` might have used a connection with the other history's schema. They now have their own history's.

**Cost.** Four short calls into SQLite after each transaction, and one for each move. A connection that met the trigger is replaced, which takes about 2 ms.

**Test.** `TestAReadAfterARolledBackBookingSeesLaterCommits`, `TestARolledBackBookingShowsNothingToTheNextStrand` and `TestThePaymentAfterARolledBackBookingIsStored`. `TestAConnectionWithPagesInItsCacheReachesNoOtherState` has the second guard alone, and `TestAReusedConnectionDoesWhatANewOneWould` looks for others of the kind.
