# A migration that had been restored away kept out the next

A model found this, in the part `user`.

**How it showed.** After a bad migration was restored away and its file deleted, `migrate` demanded that file back.

**Cause.** The last migration's number is in the roster, which a restore leaves alone.

**Fix.** That number is checked only while the count includes it.

**Cost.** Until the next migration, a folder that lacks an earlier file is not noticed.

**Test.** `TestAMigrationThatARestoreTookBackCanBeReplaced`.
