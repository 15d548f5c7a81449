# A transaction that had committed was said to have expired

A model found it, testing the clients and connectors (`clients`).

**How it showed.** When the answer to its `COMMIT` was lost, `db.transaction()` of the `libsql` package threw `STREAM_EXPIRED`, on which a program would pay again.

**Cause.** The client follows any error with a `ROLLBACK`, here on a spent baton, and shows only that one's error.

**Fix.** Such a `ROLLBACK` gets `unknown_outcome`, unless the node knows that the stream expired unused.

**Cost.** It says so after a restart too, when no `COMMIT` may have been sent.

**Test.** `TestARollbackAfterALostCommitDoesNotSayThatNothingCommitted`.
