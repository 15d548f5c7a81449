# A live query that could never fit showed its old answer for ever

A model found this, in the part `memory-fixes`.

**How it showed.** On a node of 340 MiB, a sorted result grew to 64 MB. No result and no error followed.

**Cause.** A read that could not fit even alone gets `overloaded`, which a live query took for a shortage that passes.

**Fix.** `live.Starves` tells the two apart, with or without a copy, and the query ends with the error. The code stays `overloaded`, so that an ordinary remote read can still go to a larger voter.

**Cost.** With no copy, the query ends though another voter might have had the memory.

**Test.** `TestALiveQueryThatOutgrowsTheNodeEnds`. No test covers a device with no copy.
