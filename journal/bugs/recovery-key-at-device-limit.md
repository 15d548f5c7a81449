# The recovery key was refused when its admin had 32 devices

A model found this, in the part `ops`.

**How it showed.** The key gave `too_large`, and with no other admin nobody could make room.

**Cause.** The limit counted the device that was being replaced. The limit on open links likewise counted the key that a new one replaces.

**Fix.** Neither limit applies to a recovery key.

**Cost.** A member has 33 devices until the lost one is removed.

**Test.** `TestARecoveryKeyWorksAtTheLimitOfDevices`.
