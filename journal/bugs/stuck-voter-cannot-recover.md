# `recover` was held up by the device's own unfinished copy

A model found it, testing the operator's tools. It is fixed in part.

**How it showed.** A voter with room for one copy had filled its disk with the start of a second, and then outlived the other voters. The first `recover` there failed with `disk_full`. A second, 15 s later, worked with nothing freed by hand. Nothing was lost.

**Cause.** A recovery stages only the pages that differ from what is staged, and the unfinished copy's all did. Only its failure dropped that copy.

**Fix.** It drops the copy first, and gives its disk back. By then it has copied all that it will from others. On the programs the first `recover` worked in 2 runs of 2, and before the fix in none of 3.

**Cost.** If the recovery then fails and the voters return, the copy starts again.

**Still open.** Only on Linux does the page file give disk back. And a disk that is full to its last reserve refuses the recovery's own records before that step. Catching up by the log [had a fault of its own](rewrite-outruns-its-checkpoint.md).

**Tried.** Letting a recovery write the free slots that the file keeps made it end in one run of two. In the other it waited for room, probably since the disk still counted as full, so that the new only voter could not lead. It was taken out.

**Tests.** `TestABeginningTakesNoDiskBesideAnUnfinishedCopy`. `TestADeviceRecoversThoughItsUnfinishedCopyFillsItsDisk` is expected to fail, on a simulated disk that gives nothing back.
