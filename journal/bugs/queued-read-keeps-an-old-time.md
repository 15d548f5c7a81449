# A read went on counting a queued write that had lapsed

A model found this, in the part `phones`.

**How it showed.** An offline phone queued a credit with `require(unixepoch() < until, …)`, and read its balance. After `until`, the next read still counted the credit.

**Cause.** The pages that the queued writes give were kept for as long as the replica and the outbox stood still.

**Fix.** If any write asked for the time, they are kept only within that second, and for at most ten times as long as they took to make. A live query over them runs again each second. `uuid7()` doesn't count, since a forecast's ids are never the leader's anyway.

Running them all at every read would be exact, but an app that reads after each of its writes would take quadratic time.

**Cost.** With such writes queued, most reads run them all again, and a live query wakes each second.

**Test.** `TestAReadLeavesOutAQueuedWriteThatTheTimeWouldNowFail`.
