# A live query that met a cycle ran for ever

A model found this, in the part `apps`.

**How it showed.** A recursive live query spun on its old snapshot after the cycle had been mended, with no error. If it was large, it also kept the node's floor, and other strands' large writes were refused for good (`live-query-keeps-the-floor`, in `memory-fixes`).

**Cause.** A run had only the watch's context, which has no deadline.

**Fix.** The watchdog stops a background run after 25 s of ticks, and the query ends with `too_large`. A deadline on the context would also have counted a phone's sleep and waits for memory or a core, which a live query must outlast. Running it again after each change would have hidden a lasting cycle.

**Cost.** A live query that really needs over 25 s for a run now fails. For that long it can still keep the floor.

**Test.** `TestAnEndlessLiveQueryIsStoppedAndGivesUpItsMemory`, `TestALiveQuerysWaitForMemoryIsNotCountedAsWork`.
