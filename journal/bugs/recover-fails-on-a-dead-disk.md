# `recover` failed beside a running voter whose disk had died

A model found it, testing the fixes to recovery (`late-rec`).

**How it showed.** Two of three voters' disks gave I/O errors while their nodes ran. `recover` failed with `internal` each time, even with `--lost` for both, until those nodes were stopped.

**Cause.** It fetched stored entries from the first of the longest logs. A voter with a dead disk still knows where its log ends, but can't serve it.

**Fix.** It goes on to the next log that ends at the same index and term, and so holds the same entries. The finder's script passes 6 of 6, three with a dead voter first.

**What is left.** If only a dead disk has the longest log, taking a shorter one could lose a commit, so that [needs the admin's word](recover-cannot-leave-a-dead-disk.md).

**Cost.** None.

**Test.** `TestRecoveryTakesAStoredCommitFromWhicheverSurvivorCanReadIt`, which fails without the fix.
