# A device kept its admission to a history that was given up

A model found this by reading, and another reproduced it.

**How it showed.** A phone was removed and invited again on a recovered history, and the old one was then chosen. Later a backup brought back one of its queued writes, which committed after a later one.

**Cause.** It still had the position of its second admission, which is above all of the old history's. So it told the leader that it knew of every commit.

**Fix.** A move back marks an admission that lies beyond the fork. The first roster of the chosen history then replaces its position and member.

**The rest.** With no copy, the revived write still committed late in 12 of 48 runs under the race detector. The admission was being [compared with the given-up history's outline](../checks-name-their-state.md#an-outline-and-an-admission).

**Cost.** None.

**Test.** `TestADeviceThatAGivenUpRecoveryAdmittedAgainKeepsItsWritesInOrder`.
