# A restore of another history's file kept this history's last migration

A model found this by reading.

**How it showed.** Each of two histories had run a different second migration. After the other's file was restored, `migrate` refused the application that the tables were now made for.

**Cause.** The restore went back to the last migration before the file's position, which in another history may be above all of this one's.

**Fix.** For such a file it goes back to the first fork that the strand knows of.

**Cost.** `migrate` then checks the application's files only up to there.

**Test.** `TestARestoreOfAnotherHistorysFileDoesNotKeepThisOnesLastMigration`.
