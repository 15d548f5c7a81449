# A restored payment was called `rejected` if its payer's admission was lost

A model found this, in the part `recovery-fixes`.

**How it showed.** He joined again by a new link, was told that the payment was rejected, and paid again. Its rows had been restored.

**Cause.** The leader denied a former membership's write before it asked whether a restore had brought it back.

**Fix.** It asks that first, and keeps what a file says of devices that the roster lacks.

**Cost.** A device that settles its outbox while it is still a stranger, as a browser does, hears nothing of restores, so it says `maybe_undone` of each write that had committed.

**Test.** `TestARestoredWriteOfAMemberWhoseAdmissionWasLostIsNotCalledRejected`.
