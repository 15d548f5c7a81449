# A checkpoint that couldn't fit filled the disk once a second

A model found this, in the part `core`.

**How it showed.** A voter with 180 MB free held a strand of 200 MB, and one `UPDATE` changed every row. From then on most writes, to its other strands too, got `disk_full`.

**Cause.** A checkpoint needs room for every changed page beside its old version. It wrote until the disk was full, failed, freed the slots, and was tried again at the next commit.

**Fix.** A checkpoint of over 4 MiB doesn't begin unless it fits above the last reserve, counting the file's free slots and leaving out pages of zeros. One that has failed waits for the 15 s check. The log keeps the commits meanwhile.

**Cost.** Until there is room, the changed pages stay in memory, the log isn't trimmed, and each start replays it. A rewrite that a majority could not save is now [refused](rewrite-fills-voters.md), so this is left for a minority, and for a disk that fills afterwards.

**Test.** `TestACheckpointThatCannotFitLeavesTheDiskToTheStrands`.
