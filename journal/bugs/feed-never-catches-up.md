# A consumer that was behind on large commits fell ever further behind

A model found this, in the part `stress`.

**How it showed.** It resumed 900 photos of 300 kB behind, and a minute later was 996 behind.

**Cause.** Such a commit has no rows on record. For each, the feed walked back from the present twice, and then compared every row of the table.

**Fix.** One walk now finds the rows of the next 1, 16, 256 and so on commits, and keeps them in a temporary file. The comparison reads only the rows in leaves that differ or in the commit's footprint. The same consumer caught up in 16 s. One walk for the whole backlog would have kept the first commit waiting for all the others.

**Cost.** Temporary disk for the rows that were read ahead, as far as there is room. A table `WITHOUT ROWID` is still compared whole.

**Test.** `TestABacklogOfLargeCommitsIsNotWalkedOnceForEach`. `TestARecordIsTheDifferenceBetweenItsStates` holds the shorter comparison to the full one.
