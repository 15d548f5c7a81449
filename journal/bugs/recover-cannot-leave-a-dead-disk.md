# `recover` failed for as long as a dead disk had the most commits

It was left over from [an earlier fix](recover-fails-on-a-dead-disk.md).

**How it showed.** A voter's disk gave only errors while its node ran. `recover` failed each time, even with `--lost` for it, until someone stopped that node.

**Cause.** `--lost` only spared the wait. A device that answered was still used, and its failure ended the command.

**Fix.** The error names the device and its flag. With that flag, the recovery begins again without the device, and lists it as unheard.

**Cost.** None.

**Test.** `TestARecoveryGoesOnWithoutADeadDiskOnceItIsSaidToBeLost`.
