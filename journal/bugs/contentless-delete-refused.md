# No FTS5 table with `contentless_delete` could be made

A model found it, testing the clients and connectors. No release had it.

**How it showed.** `CREATE VIRTUAL TABLE f USING fts5(b, content='', contentless_delete=1)` failed, and with it a migration that both releases run.

**Cause.** Every new FTS5 table gets `secure-delete`, which SQLite 3.55 refuses for that kind. 3.54 took the setting, though deletes there leave tombstones.

**Fix.** Such a table is left without it. One that the second release made, with both, still works through edits, the scrub, an export and a restore.

**Cost.** None.

**Test.** `TestAContentlessTableThatAllowsDeletesCanBeMade`.
