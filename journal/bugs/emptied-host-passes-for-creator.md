# A host that had lost its folder moved guests as its own

A model found this, in the part `hosts`.

**How it showed.** A barred creator's strands got into a sound host, where evicting the creator deleted none.

**Cause.** The emptied host had no record of their creator and named none, so the next host recorded the sender.

**Fix.** It names the admins' oldest device. That is the creator, unless it has been removed or another admin brought the strand to the pool. The strand then counts against one of its own admins, and never against a host.

**Cost.** The strand may count against an admin who didn't create it.

**Test.** `TestAHostThatWasEmptiedDoesNotMoveGuestsAsItsOwn`.
