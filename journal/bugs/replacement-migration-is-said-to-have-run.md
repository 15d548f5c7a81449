# A migration that had moved up a place was said to have run there

A model found this, in the part `client-fixes`. [The floor](member-reapplies-an-old-releases-migration.md) caused it, and no release had it.

**How it showed.** The last release ran the signed files 10, 20 and 30. An admin restored from before 20, and the publisher deleted it and added 40, as the manual said. Members' `migrate` was refused at 30.

**Cause.** Every place with a version and a number no higher than the floor's counted as having run. But numbers rise with each version, so 30 can't have been second in a list in which it was third.

**Fix.** Only a place that could precede the floor in one list counts. That is exact if the numbers have no gaps. With gaps nothing can be: an earlier release keeps only the last place, so the lists 10, 20, 25, 30 and 10, 25, 27, 30 leave the same strand, and 25 as the second file is new to one and the restored-away file of the other. So the manual and the error now say to renumber the later files too, which always works.

**Cost.** None.

**Test.** `TestAFileThatMovedUpAPlaceHasNotRunThere` and `TestAMigrationIsKnownToHaveRunThoughARestoreTookTheCountBelowIt`.
