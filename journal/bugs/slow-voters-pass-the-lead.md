# Voters whose disks were all slow passed the lead round

A model found it, testing the core (`core`).

**How it showed.** With syncs of 1.7 s on three voters, none of 15 writes was acknowledged in a minute. An only voter committed all of them.

**Cause.** A write of 1.5 s counted as hung, so each leader handed over to one as slow, through [an election that mostly failed](slow-voter-never-elects.md).

**Fix.** A write gets twice the time of the last one in addition, up to 8 s, unless the other voters have just committed promptly without it. The first slow write still costs an election. In the same run, 14 of 15 writes were then acknowledged.

**Cost.** A leader whose disk was slow and then hangs may keep the lead up to 8 s longer.

**Tests.** `TestVotersWhoseDisksAreAllSlowSettleOnALeader`, `TestALeaderWhoseDiskIsKnownToBeSlowStillMakesWayForAQuickOne`.
