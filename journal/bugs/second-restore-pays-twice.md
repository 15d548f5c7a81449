# A second restore let a restored payment run again

A model found this, in the part `recovery-fixes`.

**How it showed.** After `recover` and `restore`, the admin restored an edited export. A phone that had never heard its verdict then paid again.

**Cause.** Only the latest such restore was heeded, and its file didn't list the write.

**Fix.** Every restore counts that isn't known to have been undone.

**Cost.** An export doesn't pass on what an earlier one listed, so this doesn't outlast a second recovery that loses the first restore.

**Test.** `TestARestoredWriteWhoseVerdictWasNeverHeardDoesNotRunAgain`.
