# A request that committed nothing did not leave its key free

A model found it, testing [the fix for skipped steps](skipped-step-commits-in-repeat.md), which caused it.

**How it showed.** One transaction of a keyed request declined. The next ended in an empty `COMMIT`, or had a conflict. After a top-up, the repeat of the first was `invalid`, and the second paid.

**Cause.** The decline was recorded before any `COMMIT`, and at the end of a request that left a transaction open.

**Fix.** It is recorded only when a write is about to be sent. A transaction that outlasts its request takes the unrecorded declines with it. This costs nothing.

**Still open.** If that write then fails, as by a conflict, the decline stands. Recording it afterwards would let a crash between the two bring back the older fault, which makes a payment where this one refuses it.

| Option | Why not |
|---|---|
| The leader drops a recorded decline when a write comes for its places, and the key has no other outcome | It was built, and cured the fault with no other test of keys failing. But the first attempt's next write may only be late, and may be the fallback for that decline. When that was sent after the repeat's payment, both committed. The recorded decline is what prevents this |
| The same, and each later write names the declines that it rests on | It should close that race, with two new fields. A leader of an earlier release would ignore them after a failover. It was not built |
| The write carries the declines, and the leader records both in one entry | A leader of an earlier release would record only the write, and a repeat would make the declined payment. It was not built |

So each either risks a wrong payment or needs every voter upgraded, and the fault is only a refusal. It stays.

**Tests.** `TestACommitThatWritesNothingLeavesAnEarlierDeclineFree`. `TestACommitThatHasAConflictLeavesAnEarlierDeclineFree` is expected to fail.

**Closed since,** by making [a request one program](../one-request-one-program.md), which lists the tests.
