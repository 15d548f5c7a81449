# A device that was invited back reported commits lost that were not

A model found this, in the part `members`.

**How it showed.** A removed device joined a recovery that had all that it held. It saved an `abandoned-*` file, and `status` spoke of lost commits.

**Cause.** It compared its replica with the link's voters, which don't say where the recovery went on from.

**Fix.** If it has just moved to that history, the move's judgement stands.

**Cost.** None.

**Test.** `TestADeviceThatIsInvitedBackAfterALosslessRecoveryAbandonsNothing`.
