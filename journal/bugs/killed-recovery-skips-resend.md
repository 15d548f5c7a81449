# A kill at the last step of `recover` left a lost write "committed"

Found by a model that tested the operator's tools (`operator`), with slowed syncs.

**How it showed.** The admin's replica lagged behind the verdict of its own queued write, and the node was killed just as the new history reached its disk. The strand worked, the outbox said "committed", and the row was not there.

**Cause.** The pages are installed first, and the move is recorded afterwards. After a restart the device simply adopted its replica's council, which skipped the recheck of the outbox and the appeal against its own recovery.

**Fix.** A replica of a later history than the membership's is a recovery that was cut short, and the device makes the whole move before it takes any role. That also covers an error between the two steps.
Marking the outbox before the pages would have left the appeal out.

**Cost.** After such a crash, every committed write in the outbox is asked about, since the replica's old position is gone.

**Test.** `TestACrashAtAnyStepOfARecoveryLeavesNoFalseVerdict` restarts from the disk as it was at each sync.
