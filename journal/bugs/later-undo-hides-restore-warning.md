# An `undo` took a restore's warning out of `status`

A model found this, in the part `operator`.

**How it showed.** A member whose twenty payments a restore had undone was told only of a later undo of one commit.

**Cause.** Only the last entry of the list was looked at.

**Fix.** Each restore of the last 30 days that still stands is a warning. One that took a single commit is still told of only while it is the last.

**Cost.** None.

**Test.** `TestAnUndoLeavesTheWarningOfARestore`.
