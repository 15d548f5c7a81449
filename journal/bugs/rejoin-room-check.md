# A removed device's new `join` was checked for room as the device was before

A model found this, in the part `ops`.

**How it showed.** One that had had a copy was refused `join --no-copy` with `disk_full`, and advised to use `--no-copy`. One that had had none used up its link on a strand that didn't fit.

**Cause.** The redemption went by the old membership's choice.

**Fix.** It goes by the caller's.

**Cost.** None.

**Test.** `TestARemovedDeviceIsCheckedForRoomByHowItJoinsAgain`.
