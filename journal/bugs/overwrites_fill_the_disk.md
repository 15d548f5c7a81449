# Overwriting one row filled the disk with log

A model found this, in the part `core`.

**How it showed.** An application saved one 250 kB row again and again. A strand of 0.3 MB took 376 MB, and stayed `disk_full` for as long as anyone used it.

**Cause.** Only a checkpoint trims the log, and one was due after 32 MiB of distinct pages, 20,000 entries or 15 s without use. None of those counts the log's bytes.

**Fix.** A checkpoint is also due when the log has grown by 32 MiB since it was last trimmed, and at each 15 s check while the disk is full.

**Cost.** One checkpoint for each 32 MiB of log.

**Test.** `TestOverwritingAFewPagesDoesNotGrowTheLogWithoutBound` in `replica`.
