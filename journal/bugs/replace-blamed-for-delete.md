# REPLACE was refused for a row that a trigger had deleted

A model found it, reviewing the guard against `REPLACE` skipping a `DELETE` trigger (`review-d`). No release had it.

**How it showed.** A trigger on `kv` deleted from a second table and inserted into it. That table had a `DELETE` trigger, which ran as it should. `INSERT OR REPLACE INTO kv` was forbidden for skipping it.

**Cause.** The preupdate hook doesn't say why a row goes, so every deleted row of a table that the statement could fill counted as erased.

**Fix.** SQLite adds to its total of changes as each step of a trigger ends. A row was erased only if its table gets its next row with that total unchanged.

A foreign key's action is a step too, and comes between an erased row and its successor. So in the parent of an `ON DELETE` action, a row counts as erased unless SQLite's update hook reports it, which it does only for a real `DELETE`.

**Cost.** One query of the schema for a `REPLACE` whose triggers delete from a table that they fill.

**Test.** `TestReplaceIsNotBlamedForATriggersOwnDelete` and `TestATriggerMayPruneAParentTableUnderOrReplace`.

That hook hears nothing of a table `WITHOUT ROWID`. But SQLite's total leaves out erased rows, so none was erased if it has risen by one for each row that changed. In 3,000 random cases that let no erased row past.
The tests are `TestATriggerMayPruneAParentWithoutRowIDsUnderOrReplace` and `TestNoOtherChangeHidesAnErasedRowWithoutRowID`.

**Still open** for such a parent if the triggers also erase a row elsewhere, or write to a virtual table, whose rows are counted unseen: `TestATriggerMayPruneAParentWithoutRowIDsBesideAVirtualTable` is expected to fail. It refuses too much, but lets nothing past.
