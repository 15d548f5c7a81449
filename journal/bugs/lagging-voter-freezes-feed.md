# A voter that got no commits froze its subscribers' live queries

A model found it by reading, after [the same fault of a full voter](outgrown-host-freezes-feed.md), and then showed it in a Go test.

**How it showed.** A voter's disk hung, or its path to the leader alone was cut. The strand went on committing, and the replicas of the devices that it fed stood still, with no error.

**Cause.** It answered each check with no news, which is also what an idle strand sounds like. If it was idle it asked the other voters once a minute, but on learning that it was behind it only woke its Raft group, which could do nothing. If entries kept coming for its hung disk, it didn't ask at all.

**Fix.** A voter that is asked for news, and has applied nothing since it was last asked, asks the others. If it still lacks what one of them had applied 3 s later, it declines its subscribers until it has that. This goes by the effect and not the cause, so there is no case for each kind of fault.

Having the subscribers probe was the other way. That costs a round for each watching device, where this costs one for each voter.

**Cost.** An idle voter with a subscriber that is watched or read probes every 15 s, where it did every minute. A live query can still be about 20 s late, once.

**Test.** `TestALiveQueryLeavesAVoterThatHasFallenBehind`.
