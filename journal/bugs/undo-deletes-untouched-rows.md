# `undo` deleted the rows of a table whose rebuild had been rolled back

A model found this, in the part `field`.

**How it showed.** A script renamed a table, filled a new one of its name, rolled that back and inserted a note. The feed listed every old row as inserted, and `undo` deleted them.

**Cause.** A row's first touch was taken for its state before the commit, and touches go by the table's name. Only the schema's cookie said that they were not to be trusted, and the rollback had put that back.

**Fix.** A commit that drops or alters an existing table records no rows, even if it rolls that back. They are found from the pages. Any statement about the schema would have been a simpler test, but would catch each `CREATE TABLE IF NOT EXISTS`. An undo takes the rows of an earlier release's record from the pages too.

**Cost.** A device with no copy sees such a commit as `truncated`.

**Test.** `TestAnUndoLeavesAloneWhatItsCommitRolledBack`, and the seeded `TestARecordIsTheDifferenceBetweenItsStates`.
