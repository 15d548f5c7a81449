# An eviction without force deleted the last copy of a commit

A model found this, in a review.

**How it showed.** Of three voters, one was off during a commit, and another was then stopped. The third evicted the strand without force. Had the second been lost for good, so was the commit.

**Cause.** A host that heard no other voter took the strand for abandoned. One that didn't vote asked nobody, though it may have voted until lately, or hold the only copy that is left for `recover`.

**Fix.** Unless the host has left the strand, an eviction needs force, or a majority of the voters that answers without this host. Every commit is on one of those.
A host can't tell a voter that is asleep from one that is lost, so a waiting time would only have moved the loss.

**Cost.** An abandoned strand now takes `--force`. Only a forced eviction needs no majority.

**Tests.** `TestAnEvictionWithoutForceKeepsTheLastCopyOfACommit`, `TestAHostThatDoesNotVoteKeepsTheLastCopyOfAStrand`. Five tests that evict a strand unheard now force it.
