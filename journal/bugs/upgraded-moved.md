# A write that was queued just after an upgrade was rejected once its folder had moved

A model found it, mending [the same fault on a device with no copy](moved-no-copy-rejects.md). [The fix for revived writes](revived-write-commits-late.md) caused it.

**How it showed.** A device of the second release queued a write under an upgraded leader, and dismissed its commit. It was upgraded offline, queued another, and was moved. That one was rejected as coming from a backup.

**Cause.** The leader noted a commit of which that release's outbox keeps no record. If no replica showed it either, it looked like the commit of another disk.

**Fix.** Every queued write of this release gives `unknown_from`, and the leader notes only the commits of those that do.

**Cost.** 12 bytes in each queued write that is sent. A commit that an earlier release makes no longer stops a revived write. That takes going back to an old backup and its program, and then forward to the newer backup. The README lists it with the other faults of mixed versions.

**Test.** `TestAWriteThatIsQueuedJustAfterAnUpgradeCommitsFromAMovedFolder`. The case was also run on the programs, from the second release.
