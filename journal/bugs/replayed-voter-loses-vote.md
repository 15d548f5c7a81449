# A crash after a voter had caught up cost it its vote

A model found it, testing the fixes to consensus (`rload`). The fix for [a lagging voter](lagging-voter-never-catches-up.md) had made it, so no release has it.

**How it showed.** A voter copied a strand while a few payments committed, and was killed once the strand was quiet. It then said that it had lost commits. With another voter away, the two that ran committed nothing.

**Cause.** The voter took those payments from its donor's log, by the code of the feed, which syncs only what is about to be shown. Raft assumes that the log that it opens is durable, and acknowledged them with no write. After the crash the leader's heartbeat named an entry that the voter lacked. No commit could be lost, since a donor gives only what a majority has.

**Fix.** A device with a seat syncs each piece of a donor's log. Syncing whenever a group opens would have made every start wait for a full or hung disk.

**Cost.** A sync for each piece, as Raft would have made.

**Test.** `TestAVoterThatTookADonorsLogKeepsItsVoteThroughACrash`. Its first form passed without the fix: nothing had the leader call the voter.
