# An eviction ended a majority that needed the host

A model found it, in the operator's tools (`ops`).

**How it showed.** Three hosts voted and one was down. `guests evict` on another deleted its copy, and the strand stopped until the dead host returned.

**Cause.** The leader rightly refuses to drop a voter that its majority needs. The host waited for that in vain, and erased the strand anyway. The longer wait of [evict-on-slow-link-strands.md](evict-on-slow-link-strands.md) didn't help:
only an admin's `hosts remove` has the founder stand in.

**Fix.** If the strand answers and doesn't let the host go, the eviction bars it, deletes nothing, and says what its admin can do. A second eviction deletes it regardless. Refusing for good would let any guest keep its place by stalling,
and the bar already records that there was a first try, so no flag was needed.

**Cost.** Such an eviction takes two commands, of 15 s each. The script's own eviction is now refused, and the strand goes on committing.

**Test.** `TestAnEvictionThatWouldEndAMajorityTakesForce`. A flag [was needed after all](retried-eviction-deletes.md).
