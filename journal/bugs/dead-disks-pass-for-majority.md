# Followers whose disks had failed passed for a majority

A model found this, in the operator's tools.

**How it showed.** With both followers' disks hung or failing, every write ended as `unknown_outcome` after 15 s, and `doctor` said that a majority answered. With one, nothing warned.
A sound host could then evict the strand without force, which stopped it for good, and `recover` refused since it seemed to have a majority.

**Cause.** Only a leader looked at whether its write of the log was overdue. An eviction also went by answers from before its own attempt to leave.

**Fix.** A follower whose write is 4 s past its deadline says that it doesn't vote, and its `status` and `doctor` say why. Any other device warns once a write has waited 5 s. An eviction asks the voters afresh once it has failed to leave.

**Cost.** Fresh reads stop too while most disks hang, though those voters could have vouched for them. A voter finds out only by writing, so the first write is still in doubt.

**Tests.** `TestFollowersWhoseDisksHangDoNotPassForVoters`, `TestAnEvictionDoesNotCountOnAVoterWhoseDiskHangs`, `TestAPhoneWhoseDiskHangsSaysSo`.
