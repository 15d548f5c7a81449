# A restore scanned a table for every 100 rows

A model found it, testing the operator's tools. No release had it.

**How it showed.** Undoing an `UPDATE` of 100,000 rows, in a `WITHOUT ROWID` table of 2 million with a key of two columns, held the leader for two minutes and failed as `too_large`.

**Cause.** Changed rows are deleted by `(a COLLATE x, b COLLATE y) IN (…)`, and SQLite uses no index for a row value with collations.

**Fix.** The collations go on the right. A key of one column has its on the left too, or a leader with SQLite 3.54 could look it up in another index, and delete more rows. In 216 mixes of keys, collations and indexes, both versions delete just the row meant. That restore now takes 17 s.

**Stale statistics** did the same to a table that `ANALYZE` last saw with a row or two. A restore by differences now sets them aside while it changes rows, and puts them back in the same transaction.

**Cost.** Five more statements in such a restore, if the strand has statistics.

**Test.** `TestARestoreFindsChangedRowsByTheirKeys` and `TestARestoreFindsChangedRowsThoughTheStatisticsAreStale`.
