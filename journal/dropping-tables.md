# A DROP TABLE may change no other table

**The problem.** Tools change a table by creating a copy, dropping the original and renaming the copy. They count on foreign keys being off, as SQLite's are at first. A strand's are on, so the drop ran the children's `ON DELETE CASCADE`.
One `strandline sql` that rebuilt `users` committed, and left no payments.

| Option | What happened |
|---|---|
| Refuse at the commit if the parent is back with rows, except in a script or batch, which "leave what they would in SQLite" | The third release. Scripts are where migrations are run, so the likeliest loss passed |
| Excuse a transaction that may have put the rows back | [It refused a sound migration and passed a lossy one](bugs/cascade-guard.md). Any write to the child, or a rollback to any savepoint, passed for a repair |
| Remember each lost row, and compare at the commit | Not built. It takes memory by the row, to allow what switching keys off does better |
| Refuse the statement if it changed a row of another table | Kept, in 4797dedb. It was 72 lines shorter |

A table's references to itself, and a child that has no row to lose, are no reason to refuse.

**Trying to break it** found three ways round that first form, each shown by a test that failed:

- An imported script runs on a plain connection, which had no such rule. With `PRAGMA foreign_keys = ON` at its top and `OFF` inside `BEGIN`, where SQLite ignores it, `create --from` and `restore` emptied the child.
- A trigger that a cascade fires can delete from an FTS5 table. A virtual table changes its parts by statements of its own, which SQLite reports at depth 0, so they passed for the drop itself. It showed when the only cascade was of the table on itself, or a `BEFORE DELETE` trigger kept the child's row.
- Temporary tables were exempt, though a migration may park its rows in them.

`SET NULL`, `SET DEFAULT`, deferred keys, `WITHOUT ROWID` children, odd spellings of the name, a trigger's `RAISE(FAIL)` and a client that ignores the error were all caught already.

**A review** closed two more. A trigger's delete from an FTS5 table with `columnsize = 0` and no content changes no row until the commit, and an import followed no virtual table at all.
Both came from a list of the parts that change with a table's rows. A savepoint before and after the drop now makes FTS5 write out what it holds, so every changed row is the drop's own, and the list is gone.

**Cost.** A script that drops a parent before its children, with rows in both, now fails. It must drop the children first, `DELETE` first, or switch keys off.

**Tests that changed.** Each demanded what is now refused.

| Test | Change |
|---|---|
| `import-cascades` in `scripts.txtar` | Must be refused through all six ways of sending a script |
| `TestATableMayBeDroppedWhereItsChildrenLoseNothingUnasked` | Lost the five cases in which the child lost rows, if only for a moment |
| `TestRebuildingAParentAndThenItsChildDoesNotSilentlyEmptyIt`, `TestARebuildIsJudgedByItsKeysActionsAndNotByTriggers` | Deleted with the excuses that they tested. Their lossy cases now fail at the first drop |
| `TestARebuildThatGoesOnToTouchItsChildDoesNotSilentlyEmptyIt` | Was expected to fail. It demands a refusal, of a script too |
| `TestTableCapabilities` | Drops a table that has no children |
