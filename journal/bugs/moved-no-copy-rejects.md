# A device with no copy had a good write rejected after its folder was moved

A model found it, testing [the fix for revived writes](revived-write-commits-late.md), which caused it.

**How it showed.** The device had a queued commit that its outbox didn't record, after an upgrade or a restore. It was online, then queued a write offline, and was moved. That write was rejected as one from a backup.

**Cause.** A write is placed by the position of the replica, and this device has none.

**Fix.** Such a device notes the position of each commit of its own and each remote read, and that of a copy that it drops. It stores the first of each run, which is enough to cover earlier runs.

**Cost.** One small write in each run, with no sync. A crash can lose it, and the write is then placed by an older position. A device that has neither read nor written since it was restored is still exposed, as is one whose copy has not caught up. [An upgrade](upgraded-moved.md) no longer exposes it. The rejection still takes the write's key.

**Test.** `TestAWriteCommitsFromTheMovedFolderOfADeviceWithNoCopy`.
