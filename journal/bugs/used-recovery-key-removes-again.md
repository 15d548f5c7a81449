# A used recovery key removed the old device again

A model found this, in the part `ops`.

**How it showed.** The lost device turned up and was invited back. A repeat of `join --recovery-key` removed it.

**Cause.** The repeat exists to finish an interrupted removal, and went only by the device's id.

**Fix.** It spares a device that has joined since the key was made, or since the replacement joined.

**Cost.** One more call to a voter when a key is used.

**Test.** `TestAUsedRecoveryKeySparesADeviceThatWasInvitedBack`.
