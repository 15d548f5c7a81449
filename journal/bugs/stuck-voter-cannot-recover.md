# `recover` was held up by the device's own unfinished copy

A model found it, testing the operator's tools.

**How it showed.** A voter with room for one copy had filled its disk with the start of a second, and then outlived the other voters. The first `recover` there failed with `disk_full`. A second, 15 s later, worked with nothing freed by hand. Nothing was lost.

**Cause.** A recovery stages only the pages that differ from what is staged, and the unfinished copy's all did. Only its failure dropped that copy.

**Fix.** It drops the copy first, and gives its disk back. By then it has copied all that it will from others. On the programs the first `recover` worked in 2 runs of 2, and before the fix in none of 3.

**Cost.** If the recovery then fails and the voters return, the copy starts again.

**Later.** Only on Linux does the page file give disk back. Elsewhere the slots that it keeps may now be written though the disk is short. Catching up by the log [had a fault of its own](rewrite-outruns-its-checkpoint.md).
A disk that something else has filled to its last byte still refuses the recovery's own records, which come first.

**Tests.** `TestABeginningTakesNoDiskBesideAnUnfinishedCopy` and `TestADeviceRecoversThoughItsUnfinishedCopyFillsItsDisk`.
