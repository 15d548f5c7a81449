# restore refused the strand's own export

A model found it, testing the operator's tools (`operator`).

**How it showed.** An export was refused once a row's `CHECK (ends > CURRENT_TIMESTAMP)` had run out, or if a row referred to a member of the strand that it had been imported from, or to a dropped table.

**Cause.** An import judged such checks by its own time. And a restore checked every foreign key, view and trigger, though a strand can hold broken ones.

**Fix.** A check that reads the clock is treated like one that asks who writes. An export is put back as it is, with its orphans and with views and triggers that fail. Any other file is checked as before.
An export's index that [an earlier `ALTER COLUMN`](alter-column-partial-index.md) left wrong is built again. And `ALTER COLUMN` now refuses an unknown collation, or a parameter as a default, with which the table could not be created again.

**Cost.** An export that was edited by hand can bring orphans in. A leader of the last release still refuses them.

**Test.** `TestAStrandsOwnExportCanBeRestored`.
