# A host that was added again after an eviction stored nothing

`strandlab faults` found it, with seed 73001 (`evict` beside `hung-disk`). A model traced it from the logs.

**How it showed.** `hosts add` succeeded, and the host had a copy, but it could only read, and never voted.

**Cause.** The evicting host had asked to give up its storage while the leader's disk hung. That entry lay in the log uncommitted, so `hosts add` read that the host still had storage, and granted none. The next leader committed the entry.
The run's volumes were gone, so this order is inferred from its times. The test makes the same state.

**Fix.** `hosts add` always grants storage to a host that it finds listed. The grant comes after whatever is in the log.

That was not enough. Under seed 73005 a host that used TCP was cut off as it evicted, and its request arrived after the grant, when the link was mended.
**That case is open.** Granting again once the host had answered cured it, and was undone: in most runs of `TestAddingAHostCanBeRepeatedAfterAnyInterruption` that grant then found no majority of two voters.
Why the new voter is silent just then has not been traced, and may be a fault of its own.

**Cost.** Repeating `hosts add` makes a commit.

**Tests.** `TestAHostStaysIfItIsAddedWhileItsLeavingHasYetToCommit`. `TestAHostStaysIfItsLeavingArrivesWhileItIsAddedAgain` is expected to fail.
