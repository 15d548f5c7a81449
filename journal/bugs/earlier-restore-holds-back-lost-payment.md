# An earlier restore held back a payment that a recovery had lost

A model found this, in the part `recovery-fixes`.

**How it showed.** A payment at position 8 was not sent again, since the restore at 7 "may have brought that back". [An earlier fix](backup-after-recovery-pays-twice.md) had caused this.

**Cause.** A write was known to follow only the restores that its device had heard of as it was queued.

**Fix.** As the device leaves a history, a write is placed after every restore below its commit that both histories share.

**Cost.** None.

**Test.** `TestARestoreFromBeforeAWriteDoesNotHoldItBack`.
