# A recovery sent an undone payment again

A model found this, in the part `operator`.

**How it showed.** A restore undid a queued payment, and its payer made it anew, as his outbox told him to. After a recovery from an older copy, both were sent again, and he had paid twice.

**Cause.** `undone` was worked out only for display. The stored verdict was a commit.

**Fix.** The entry records the undoing, once the device learns of the restore and again before it leaves a history. It then goes as a cancellation, and is rejected if the new history lacks it. The note is apart from the verdict, so that a roster of another history can only hold a write back, and never make a standing one look undone.

**Cost.** A write that was only `maybe_undone` isn't sent again either. If a recovery keeps the commit and loses the restore, the write stands again, and the outbox says so.

**Test.** `TestAnUndoneWriteDoesNotRunAgainAfterARecovery` and `TestAWriteWhoseUndoingWasUndoneRunsAgainAfterARecovery`.
