# `hosts add` moved an old voter that held more than the recovery

A model found this while it fixed [the same fault of pools](pool-spends-returning-hosts-unfrozen.md).

**How it showed.** An admin added a host that had returned after a recovery. It left its later commits in an `abandoned-*` file, which only its operator could see, and the old majority could no longer freeze.

**Cause.** Naming the host passed for a person's word to give those commits up, though the admin had not been told of them.

**Fix.** The host refuses, as it does for a pool, and names both ways on: `choose`, or its operator's `join`.

**Cost.** If the old majority never returns, adding that host takes its operator.

**Test.** `TestAddingAHostGivesUpNoCommitThatOnlyItHolds`.
