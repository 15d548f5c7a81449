# A `recover` that failed cost its device the vote

A model found it, testing the core (`core`).

**How it showed.** With two of three voters down, `recover` on the third ran out of disk, or was interrupted. One of the others returned, and nothing committed. A test then showed that on a restored folder the same failure let stale reads go back in time.

**Cause.** The new seat replaced the old one, and the disk was marked as current, before the pages were written. And every page was written again, though only a few differ.

**Fix.** The seat is only noted beforehand, and is taken on entering the history that names it. Only pages that differ are written, and a failure discards them.

**Cost.** Two more fields in `Membership`.

**Tests.** `TestARecoveryThatFailsCostsNoVote`, `TestARecoveryThatFailsDoesNotVouchForARestoredFolder` and `TestARecoveryWritesNoSecondCopyOfTheStrand`.
