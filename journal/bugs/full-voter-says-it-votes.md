# A voter on a full disk said that it voted until it had refused an entry

A model found this by reading, and it was then reproduced.

**How it showed.** Two of three voters restarted on full disks. The next write got `unknown_outcome` and not `no_quorum`, and the entry that they refused then stopped fresh reads too.

**Cause.** A voter's answer to a probe went by the last entry that it had been sent.

**Fix.** To a probe that is writing, a follower whose disk is full says that it doesn't vote. It still vouches for reads, since it lacks nothing.

**Cost.** If all the voters filled at once, a write got `no_quorum` where the leader would have said `disk_full`, until [a later fix](all-voters-full.md).

**Test.** `TestVotersThatRestartOnFullDisksAreNoMajorityForAWrite`.
