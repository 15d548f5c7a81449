# A member restored from while it was removed could stay removed

A model found this, in the part `fixes`, while testing [an earlier fix](host-backup-while-removed.md).

**How it showed.** A member's device was removed, backed up, invited back and restored. If the voters were away at that start, or it kept no copy, it answered `removed` until it was given a link.

**Cause.** It asked the voters once, and only if its replica had been verified on another disk. No leader calls on a device that doesn't vote.

**Fix.** It asks until a majority answers, with pauses that double up to an hour. One with no copy asks at each start.
A device can so find that it has been admitted, after a crash in the middle of `join`. So a removed one records a recovery key before it redeems that, or the repeated `join` would spare the lost device.

**Cost.** A round of probes when a removed device with no copy opens the strand, and one an hour for a strand whose voters are gone.

**Tests.** `TestADeviceRestoredFromWhileItWasRemovedFindsOutOnceTheVotersAnswer` and `TestARemovedDeviceThatCrashesAsItRedeemsARecoveryKeyStillReplacesTheLostOne`.
