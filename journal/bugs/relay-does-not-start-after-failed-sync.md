# A relay would not start after a sync of its marks had failed

A model found this, in the part `upgrade`.

**How it showed.** Its thin volume ran out during an append. With room again, it stopped at "input/output error" until the volume was mounted again, or its marks were deleted.

**Cause.** ext4 refuses to read blocks whose write failed, and any error of that read ended the start.

**Fix.** The relay goes on with the marks before the error, as it does after a torn record, and warns. The cost is that a bad sector in the middle now loses the marks behind it, as other damage there always did.

**Test.** `TestARelayStartsThoughItsMarksCannotBeRead`.
