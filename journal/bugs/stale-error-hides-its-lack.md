# A stale read said "no such table" of the device's own commit

A model saw this once, on a disk that had just frozen.

**Cause.** A replica shows only what a restart would reach, so the read ran before the commit. A result would have said that it lacked the device's writes, but an error has no stamp.

**Fix.** An error of SQL from such a snapshot says so in its message. Its code stays, since the statement may simply be wrong.

**Cost.** None.

**Test.** `TestAStaleReadThatFailsSaysThatItLacksTheDevicesCommit`.
