# A voter that caught up on a rewrite could never save it

A model saw this on real disks, with no script, and another reproduced it.

**How it showed.** A voter had 120 MB of pages and 60 to 90 MB free. It missed five updates that rewrote every row, and whose entries were small. It caught up, but every checkpoint then failed with `disk_full`, and so did `recover`. Entries as large as their pages did no harm in 13 runs, and the disk never filled to its last byte.

**Cause.** It applied all five before its upkeep had saved one. A checkpoint needs room for all its pages beside their old versions. Nothing bounded those pages in memory either.

**Fix.** Before each step of applying, a replica saves its pages if the disk might not hold them with another step's, or if they take over 128 MiB and an eighth of its memory. It then moves its readers on, so that the next step can have the old versions' room.

**Cost.** On a disk with under about 100 MB to spare, applying waits for a checkpoint after each 4 MiB.

**Test.** `TestARewriteBySmallEntriesNeedsNoRoomForASecondCopy`. On the programs `recover` worked in 3 runs of 3, and before the fix in none of 2.
