# `sqlite_schema` listed the system's tables if it was ordered by `rowid`

A model found this, in the part `sql`.

**How it showed.** `SELECT name FROM sqlite_schema ORDER BY rowid` gave nine `strand_` tables too.

**Cause.** They are hidden by a common table expression of the same name. That has no row id, so any query with the word was left as it was.

**Fix.** If such a query reads the schema table alone, the stand-in has the row id as a column, and each `*` is spelled out, so that it shows no more than before.

The first fix gave joins and nested queries the column too, and a tester showed that it clashed with a table's own `oid`. They now get it only where nothing can clash or show: every row id has its table's name, and there is no `*` or `NATURAL`. The others still read the real table, since telling them apart would need a resolver of names.

**Cost.** None.

**Test.** `TestASchemaInTheOrderOfItsMakingHasNoSystemTables` and `TestAJoinThatNamesARowIDListsNoSystemTables`. `TestAJoinWithAStarAndARowIDListsNoSystemTables` is expected to fail.
