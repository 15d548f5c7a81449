# A live query slept for as long as its process had been frozen

A model found it, testing the clients and connectors.

**How it showed.** An app was frozen for 30 s while its live query ran. After `Resume` and `SyncOnce` it showed the old balance for another 30 s.

**Cause.** A live query rests for as long as it took, so as to use half a core at most, and the freeze counted.

**Fix.** It rests for 2 s at most.

**Cost.** A query that takes longer than that, over a busy table, uses more than half a core.

**Test.** `TestALiveQueryGoesOnSoonAfterItHasStoodStill`.
