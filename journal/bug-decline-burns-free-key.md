# A request that committed nothing did not leave its key free

A model found it, testing [the fix for skipped steps](bug-skipped-step-commits-in-repeat.md), which caused it.

**How it showed.** One transaction of a keyed request declined. The next ended in an empty `COMMIT`, or had a conflict. After a top-up, the repeat of the first was `invalid`, and the second paid.

**Cause.** The decline was recorded before any `COMMIT`, and at the end of a request that left a transaction open.

**Fix.** It is recorded only when a write is about to be sent. A transaction that outlasts its request takes the unrecorded declines with it. This costs nothing.

**Still open.** If that write then fails, as by a conflict, the decline stands. Recording it afterwards would let a crash between the two bring back the older fault, which makes a payment where this one refuses it. Both would have to be one entry of the log, which was not tried.

**Tests.** `TestACommitThatWritesNothingLeavesAnEarlierDeclineFree`. `TestACommitThatHasAConflictLeavesAnEarlierDeclineFree` is expected to fail.
