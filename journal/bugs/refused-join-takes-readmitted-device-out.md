# A refused `join` moved a device that had been admitted again

A model found this, in the part `members`.

**How it showed.** A phone was removed and admitted again, and a recovery went on from in between. `join` gave `invite_invalid`, but the phone had moved: its writes were rejected, and its stale reads failed.

**Cause.** A history welcomed any device that it had removed, so that it could settle its outbox.

**Fix.** The answer gives the position of the removal, and a device that has joined since stays where it is.

**Cost.** None.

**Test.** `TestARecoveryFromBetweenTwoAdmissionsLeavesTheDeviceAsItWas`.
