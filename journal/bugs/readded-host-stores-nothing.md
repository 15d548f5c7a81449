# A host that was added again after an eviction stored nothing

`strandlab faults` found it, with seed 73001 (`evict` beside `hung-disk`). A model traced it from the logs.

**How it showed.** `hosts add` succeeded, and the host had a copy, but it could only read, and never voted.

**Cause.** The evicting host had asked to give up its storage while the leader's disk hung. That entry lay in the log uncommitted, so `hosts add` read that the host still had storage, and granted none. The next leader committed the entry.
The run's volumes were gone, so this order is inferred from its times. The test makes the same state.

**Fix.** `hosts add` always grants storage to a host that it finds listed. The grant comes after whatever is in the log.

That was not enough. Under seed 73005 a host that used TCP was cut off as it evicted, and its request arrived after the grant, when the link was mended.
The request had 15 s to live, and the eviction gave up on it after 4. It is now pursued until its deadline, after which the leader drops it.

Granting again once the host had answered was tried first, and undone: in most runs of `TestAddingAHostCanBeRepeatedAfterAnyInterruption` that grant ended in "1 of 2 storage members answered".
No voter was silent. That test's timer can stall the network just after it has been restored, so that every hop takes a second for good, and all 11 failures in 133 cases were among the 41 that were stalled.
A commit by two voters then takes four hops, which is just the 4 s that a device waits for a sign of a majority. It said `unknown_outcome`, which was true. With hops of 0.99 s, none of 200 such writes failed.

**Cost.** Repeating `hosts add` makes a commit. An eviction whose request has left the host unanswered takes 15 s.

**Not covered.** An eviction that is interrupted leaves its request those 15 s. A deadline is in the ticks of one tenure, so it ends later if the same voter is elected again meanwhile. Repeating `hosts add` mends either.

**Tests.** `TestAHostStaysIfItIsAddedWhileItsLeavingHasYetToCommit`, `TestAHostStaysIfItsLeavingArrivesWhileItIsAddedAgain`. `TestAHostStaysIfItIsAddedAgainAfterAnInterruptedEviction` is expected to fail.
