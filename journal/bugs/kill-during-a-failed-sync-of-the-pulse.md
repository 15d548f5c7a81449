# A kill during a failed sync of the pulse let a position fall

A model found this, as it refuted [a proof that it was permanent](../synced-pulse.md#what-no-order-of-writes-can-do).

**How it showed.** Syncs began to fail at the pulse's, and the node was killed. A restart showed the last commit. After a power cut, with syncs still failing, stale reads lacked it.

**Cause.** The restart read the pulse from the kernel's cache, and took the commit for one that had been told.

**Fix.** The node opens its slate as soon as the store has its key. If the last run's count there ends just before the log's last write, nobody has heard of that write, and it stays hidden until it has been synced again. The start writes the former pulse back, for the starts that follow.

That left machines with no slate, so such a start now [refuses those reads](../synced-pulse.md#refusing-instead).

**Cost.** After a kill at that moment, a start repeats one write.

**Test.** `TestAPositionOutlastsAKillDuringAFailedSyncIfTheMachineRemembers`.
