# `forget` deleted what a device knew of its feeds' cursors

A model found this by reading.

**How it showed.** A device left, forgot the strand and joined again. A consumer then resumed from a lost position with no error.

**Cause.** The cursors' record lay among the archive's keys, which were all deleted.

**Fix.** It stays.

**Cost.** A forgotten strand whose feed was read leaves a record of at most 8 KB, with no rows in it.

**Test.** `TestACursorStaysRefusedAfterItsDeviceHasJoinedAgain`.
