# A recovery key left the lost device an admin

A model found this, in the part `review-g`. It came with [an earlier fix](used-recovery-key-removes-again.md), and was never released.

**How it showed.** A founder's clock was an hour ahead when it made the strand, and right when it made its key. `join --recovery-key` succeeded, and the lost device went on committing.

**Cause.** A device that joined after the key was made is taken to have been invited back. Every joining is dated by the strand's time, which never falls, except the founder's, which is dated by its own clock.

**Fix.** The dates are compared only for a device that somebody added, as one that was invited back always is.

**Cost.** None.

**Test.** `TestARecoveryKeyRemovesAFounderWhoseClockWasAhead`.
