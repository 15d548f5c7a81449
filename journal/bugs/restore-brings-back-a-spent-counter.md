# Every restore brought back a counter that had been reset

A model found this, in the part `apps`.

**How it showed.** An admin reset an `AUTOINCREMENT` counter that had reached the largest id. Restoring a later backup stopped all inserts again.

**Cause.** Lowered counters were kept with no note of when, so a restore owed them all.

**Fix.** Each has its position, in a new table, since earlier releases write the old one by its count of columns. A restore owes only those after its file's position, if the strand holds that commit. For any other file it owes all.

**Cost.** A reset under an earlier release is dated when the new table is made, so only files from after that keep it.

**Test.** `TestARestoreKeepsAResetOfACounterThatItsFileHasHad`.
