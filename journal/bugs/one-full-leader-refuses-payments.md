# A payment was refused when only the leader's disk was full

A model found it, testing pools.

**How it showed.** Of three hosts, the leader's disk filled while the strand was idle. The next payment got `disk_full`, and the one after it committed.

**Cause.** The leader refused first, and only then began to hand over.

**Fix.** If the other voters make a majority, and have said that they have room, it answers that it doesn't lead. The device then sends the payment to the heir.

**Cost.** Voters say only how far the strand may grow. If the others can't let it grow either, that first write still gets `disk_full`, though it might have fitted.

**Test.** `TestAWriteCommitsThoughTheIdleLeadersDiskHasFilled`.
