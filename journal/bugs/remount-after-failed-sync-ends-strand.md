# Voters accused their own disks after a remount

A model found it, testing voters and failed syncs, in [an earlier fix](failed-sync-then-restart-loses-commits.md).

**How it showed.** Voters were restarted while their syncs failed, and their volumes were then mounted again. Each said that its disk was older than it had been seen to be, and the strand stopped for good.

**Cause.** A start put the counts that it found in the machine's memory, though the last write was only in the kernel's cache. The remount dropped that write.

**Fix.** A start never raises those counts. Its first sync does, and it tells nobody anything before that.

**Cost.** None.

**Test.** `TestAVoterThatRestartedWhileItsSyncsFailedVotesAfterARemount`.
