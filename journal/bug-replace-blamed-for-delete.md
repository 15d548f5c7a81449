# REPLACE was refused for a row that a trigger had deleted

A model found it, reviewing the guard against `REPLACE` skipping a `DELETE` trigger (`review-d`). No release had it.

**How it showed.** A trigger on `kv` deleted from a second table and inserted into it. That table had a `DELETE` trigger, which ran as it should. `INSERT OR REPLACE INTO kv` was forbidden for skipping it.

**Cause.** The preupdate hook doesn't say why a row goes, so every deleted row of a table that the statement could fill counted as erased.

**Fix.** SQLite adds to its total of changes as each step of a trigger ends. A row was erased only if its table gets its next row with that total unchanged.

A foreign key's action is a step too, and comes between an erased row and its successor. So a table that is the parent of an `ON DELETE` action is still judged in the old way, which refuses too much but lets nothing past.

**Cost.** One query of the schema for a `REPLACE` whose triggers delete from a table that they fill.

**Test.** `TestReplaceIsNotBlamedForATriggersOwnDelete`.

**Still open** for such a parent: `TestATriggerMayPruneAParentTableUnderOrReplace` is expected to fail. The hook shows the same rows and totals for a trigger's delete and insert as for an erased row, its action and its successor.
