# ALTER COLUMN left a table that found none of its rows

A model found it, testing situations from other databases' public bug reports (`field`).

**How it showed.** The key of a `WITHOUT ROWID` table went from `TEXT` to `INTEGER`. It committed, and no row could be found by its key. From `REAL` to `TEXT`, 10.0 became '10'.

**Cause.** The rows were rewritten by an `UPDATE` under the new definition. That looked for each row where the new type would have put it, and read stored values by the new type: SQLite stores the `REAL` 10.0 as an integer.

**Fix.** If the affinity or collation changes, the rows are taken out under the old definition and inserted under the new one, with their row ids. SQLite itself then builds every index and stored column.

**Cost.** Such a change rewrites the whole table and its indexes, so it counts against the limit on changed pages, and needs the table's size in temporary space. A change of default or constraint costs what it did.

**Test.** `TestAlterColumnLeavesWhatARebuildWould` tries 36 changes on three shapes of table. See also `TestAlterColumnRefusesRowsThatItsTypeWouldMerge`.
