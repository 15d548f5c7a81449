# Restoring the last export after `recover` made a queued payment count twice

A model found this, in the part `user`.

**How it showed.** The export held a payment that the recovery had lost. The admin restored it, and the payer's phone then followed, and sent the payment again.

**Cause.** An export has no verdicts, so the restore brought back the rows of a write that the leader had never heard of.

**Fix.** The leader doesn't run a queued write that the restored file may hold. It ends as `maybe_undone`, and so does its key. A write that is sent again gives the position of its commit, which is compared with the file's. For one whose verdict never arrived, an export lists how far each device's queue had got.

Holding back every write that was queued before the export was rejected, since that takes in nearly all that wait out the outage. So was marking each write as sent, which costs a sync for each message.

**Cost.** 48 bytes in an export for each device that has queued a write. A file with no position holds back every write that had committed. Keys, and files with no list, have [an entry of their own](export-has-no-keys.md).

**Test.** `TestAnExportThatIsRestoredAfterARecoveryPaysNothingTwice`, `TestARestoredWriteWhoseVerdictWasNeverHeardDoesNotRunAgain` and `TestARestoreFromBeforeAWriteDoesNotHoldItBack`.
