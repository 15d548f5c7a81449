# A recovery key with `--no-copy` left a voter short

Found by a model that tested the rules for members (`rules`).

**How it showed.** The new device was listed as storage, the lost voter was removed, and the strand had two voters where it showed three.

**Cause.** The joiner looked for storage in the link's capabilities, which are only for show, and are empty for a recovery key.

**Fix.** The leader refuses any redemption that would give storage to a device that keeps no copy, and nothing is used up. A removed device that joins again now says what it will keep, and not what it kept before.

**Cost.** None.

**Tests.** `TestTheRecoveryKeyOfAStorageDeviceNeedsACopy`.
