# ALTER COLUMN corrupted a partial index

A model found it, testing situations from other databases' public bug reports (`field`).

**How it showed.** A column lost `COLLATE NOCASE`. An index with `WHERE state = 'draft'` kept the row 'DRAFT', which queries then returned and deleted.

**Cause.** The `UPDATE` that rewrote the rows removed old entries by the new meaning of the `WHERE`. Indexes on expressions and on generated columns had the same fault.

**Fix.** The same as for [a table's key](alter-column-without-rowid.md). `REINDEX` alone would have left stored columns and the key wrong.

**Cost.** As there.

**Test.** `TestAlterColumnLeavesWhatARebuildWould`.
