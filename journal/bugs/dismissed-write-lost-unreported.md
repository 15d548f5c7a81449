# A recovery lost a dismissed write, and a device with no copy said nothing

A model found this while it tried to refute [the proof](../recovery-limits.md#a-dismissed-write-that-a-recovery-has-lost) that nothing could be done.

**How it showed.** A phone with no copy queued a payment, saw it commit, and dismissed it. A recovery went on from before that. No file, warning or outbox entry told of the loss.

**Cause.** Dismissing deleted the only record on that device.

**Fix.** The outbox keeps the id, key and position of its last 256 dismissed commits. When the device leaves a history, those past the fork are listed again as `maybe_undone`, and `status` counts them. A choice that brings their history back hides them again. Awaiting such an id after a restart still asks the leader, which is now told where it had committed, so that it isn't called rejected beside rows that a restore brought back.

| Option | Why not |
|---|---|
| Send them again | They may have been made anew |
| Keep the entries, and put each to the leader as a cancellation | That would reject its key, under which it is best made anew. And a dismissed program would stay on the disk |
| Only a warning | A browser has no status, and nothing would end the warning |

**Cost.** A small record at each dismissal, and some 40 kB for a strand. A write that was sent to both histories is listed though the chosen one has it, which is why the state says "maybe". Dismissals under earlier releases left no trace.

**Tests.** `TestADismissedWriteThatARecoveryLosesIsReportedWithoutACopy`, `TestAChoiceListsAgainOnlyTheDismissedWritesOfTheOtherHistory` and `TestTheLatestDismissedCommitsOutlastRestarts`.
