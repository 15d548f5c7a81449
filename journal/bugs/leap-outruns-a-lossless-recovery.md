# Returning storage leapt past a recovery that had lost nothing

A model found this, in the part `disk-fixes`. It came with [the leap](feed-skips-after-rollback.md).

**How it showed.** Old voters returned from a reboot after a lossless `recover`. Their positions fell, and each reported abandoned commits.

**Cause.** The leader leapt before its first job, though that was the closing of its history.

**Fix.** It leaps only for a job that may take a position, and never once it is closed.

**Cost.** A write that reaches the old history before the closing still causes the leap, even if it is rejected.

**Test.** `TestOldVotersThatReturnFromARebootCloseWithoutALeap`. It needs three voters: with one it passed without the fix too.
