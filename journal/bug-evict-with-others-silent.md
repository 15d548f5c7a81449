# An eviction without force can delete the last copy of a commit

A model found this, in a review. It is open.

**How it showed.** Of three voters, one was off during a commit, and another was then stopped. The third evicted the strand without force. Had the second been lost for good, so was the commit.

**Cause.** A host that hears no other voter takes the strand for abandoned.

**Why it is open.** It can't tell a voter that is asleep from one that is lost, and a follower doesn't know who else has an entry. So the only safe rule is to refuse whenever no majority answers.
That breaks the promise that eviction needs no majority, and would make `--force` a habit, since abandoned strands are what hosts evict. A waiting time would only move the loss. It takes the loss of a majority's copies, which commits are not promised to survive.

**Test.** `TestAnEvictionWithoutForceKeepsTheLastCopyOfACommit` is expected to fail.
