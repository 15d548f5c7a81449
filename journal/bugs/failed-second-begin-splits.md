# A script that ended one transaction and failed to begin the next split that

A model found this, in the part `embed`.

**How it showed.** In an outage, Turso's serverless client sent `ROLLBACK; BEGIN IMMEDIATE` as one script. The `BEGIN` failed, and half of the payment that was lined up behind it committed alone.

**Cause.** [The hold after a failed `BEGIN`](lined-up-behind-failed-begin.md) was only for a request that came from outside a transaction.

**Fix.** It is for any request that was to leave a new transaction open, and has left none.

**Cost.** None.

**Test.** `TestWhatTheServerlessClientLinesUpBehindAFailedBeginDoesNotCommitAlone`.
