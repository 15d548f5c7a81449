# One large queued write filled a phone

A model found this, in the part `offline`.

**How it showed.** With 20 MB free, queueing 16 MB took the disk to its last byte, and every call hung.

**Cause.** Queueing asked only whether the last reserve had been reached, by a reading that took no account of the write, nor of those just before it.

**Fix.** A write first claims three times its size above the reserve, for the log, a table and its compaction. A claim counts for 2 to 4 s, by when the free space shows it.

**Cost.** Near the limit, a write that would just have fitted is `disk_full`.

**Test.** `TestQueuedWritesLeaveTheLastOfTheDiskFree` in `node`.
