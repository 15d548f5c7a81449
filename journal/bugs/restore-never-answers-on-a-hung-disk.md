# `restore` never answered on a disk that hung

A model found this, testing commands on a frozen disk.

**Cause.** A restore's copies are made in the data folder but outside the store, which knew nothing of that wait.

**Fix.** The restore runs on another goroutine, [as other writes do](../waiting-for-the-disk.md), while the store tries the disk every 3 s. One that was given up before its commit can no longer begin that. An upload's folder is made in the same way. A disk that refuses the copies now gives `disk_full`, where the error blamed the file.

**Cost.** A small synced write every 3 s of a restore.

**Test.** `TestWorkOnOtherFilesIsGivenUpOnADiskThatHangs`. The real program answered in 10 s on a frozen ext4.
