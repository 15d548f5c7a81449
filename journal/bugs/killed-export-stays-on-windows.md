# On Windows a killed export left its partial file for good

A model found this by reading.

**Cause.** The next export deletes a workspace only if it can lock it, and Windows had no lock.

**Fix.** There the lock is a file in the workspace, which only one handle may have open for writing.

**Test.** `TestAnExportDeletesWhatAKilledOneLeftAndSparesOneThatRuns`. Under Wine 8 it failed without the fix and passed with it. That took a stand-in for a missing library of random bytes, and Go's older way of deleting files. It has not run on Windows.
