# A member who replaced their phone lost their earlier history

A model found this, in the part `network`.

**How it showed.** Once the old phone was removed, `log` on the new one silently began at its own joining.

**Cause.** A member's joining was taken to be that of its oldest present device.

**Fix.** While a history is kept, the removal of that device notes the position in the settings. A table of its own would have made the removal a change of schema, whose rows a device with no copy can't see.

**Cost.** About 25 bytes of settings for each such member. One whose first device was removed under an earlier release still sees only from its oldest present one.

**Test.** `TestAMemberKeepsItsHistoryThroughNewDevices`.
