# A read with queued writes outlasted its timeout

Models found it twice, testing the clients and phones (`clients`, `offline`).

**How it showed.** While a live query was running a slow queued write, another read at that level took 5 to 8 s, whatever its deadline.

**Cause.** Reads share one forecast, and waited for it on a plain mutex.

**Fix.** The wait ends with the caller's context. Running the writes outside the lock would have cost each concurrent reader a core and up to 64 MiB.

**Cost.** None.

**Test.** `TestAReadWithQueuedWritesEndsByItsDeadlineBehindASlowOne`.
