# A unique index whose keys had become equal was left stale

A model found it, testing the upgrade from the second release on the real programs.

**How it showed.** With `0.00` and `-0.00` in a unique index, the rebuild failed, nobody was told, and writes went on through the stale index.

**Cause.** The scrub passed over any step that failed.

**Fix.** Those two [are different keys again](old-phone-misreads-rebuilt-index.md). Where keys still collide, as `0.01` and `1e-2` do under `COLLATE decimal`, the leader logs it and rejects each write that reads or changes the table.
The error gives the remedy. A transaction that changes the schema or runs `REINDEX` commits if it leaves the table's indexes sound. The same holds for indexes of over 48 MiB, which might not fit a delta.

**What lost.** Building the index with both keys in it: SQLite finds an entry of a unique index on `NOT NULL` columns by its key alone, and would delete the wrong one. Dropping `UNIQUE` would admit duplicates.

**Cost.** Such a table takes no writes until a member with `schema` acts.

**Test.** `TestNoWriteUsesAnIndexThatCannotBeRebuilt`.
