# A strand that had shrunk still did not fit

A model found this, in the part `operator`.

**How it showed.** A strand that was emptied from 150 MB to 53 kB was `disk_full` for a phone with 79 MB of room. A host of 50 MB was added, and never voted.

**Cause.** Free pages take no disk, but a quota counts them. The check at a join counted them, and the size that a host was told didn't. The report found those two. The copy's own check, the reserve that it leaves, and the reserve at which a replica stops taking commits all counted them too.

**Fix.** Every question about a disk goes by the pages in use, and every question about a quota by all pages. A donor's offer says how many are free.

**Cost.** One more field in an offer. With a donor of an earlier release the copy is judged as before.

**Test.** `TestAStrandThatHasShrunkFitsASmallDisk` in `node`, and `TestAHostRefusesAStrandWhoseFreePagesPassItsQuota`.
