# A failed commit was blamed on the statement before it, whose retry committed alone

A model found this, in the part `clients`.

**How it showed.** On a device with no copy, a credit and `COMMIT` went in one batch, and conflicted. The reply showed `COMMIT` as skipped, so the application sent the batch again.

**Cause.** The stream was left aborted only if the error named a statement, but any other was shown at the first statement too.

**Fix.** The stream is aborted exactly when its `COMMIT` is shown as skipped. A script had the same flaw on every device, since its error names no statement at all. If its `COMMIT` fails after other statements, an earlier request's transaction now waits for `ROLLBACK` too.

**Cost.** After `no_quorum` for a batch that has `BEGIN` and `COMMIT` but no `ROLLBACK`, the client must send one, as it must after a rejection.

**Test.** `TestAClientThatCannotSeeItsCommitFailStaysInItsTransaction`, and `TestNoFailureAtAnyStepSplitsATransaction`, which sends random pieces to every kind of URL and device.
