# Busy strands' logs together filled a host's disk for good

A model found this, in the part `operator`.

**How it showed.** Three hosts with 256 MB each stored 40 strands of 1.2 MB, whose rows were rewritten a few times. The disks ran down to nothing, and no strand could even delete, after a restart too.

**Cause.** Each strand in use could hold 32 MiB of log and as much of unsaved pages, whatever the disk and however many there were. At the reserve all checkpointed at once, which took the last byte, and then no log could be trimmed.

**Fix.** The strands in use share a budget: an eighth of the space that is left before growth stops. While they are over it, a checkpoint is due after 256 KiB, halves the log, and gives the freed space back at once. The same run now keeps 120 MB free.

The first version could trim a log to nothing. A voter that was one entry behind then had to copy pages, and the log and snapshot that its copy held took more than the trim had freed. The last two entries now stay.

**Cost.** On a disk that is that short, more checkpoints, and a voter that was away copies pages sooner. Other disks see no change.

**Test.** `TestBusyStrandsLogsTogetherDoNotFillTheDisk`.
