# `sqlite_schema` listed the system's tables if it was ordered by `rowid`

A model found this, in the part `sql`.

**How it showed.** `SELECT name FROM sqlite_schema ORDER BY rowid` gave nine `strand_` tables too.

**Cause.** They are hidden by a common table expression of the same name. That has no row id, so any query with the word was left as it was.

**Fix.** For such a query the stand-in has the row id as a column, and a plain `SELECT *` on it is spelled out, so that it shows no more than before.

A query that has both a row id and another star, such as `m.*` or one over a join, still reads the real table. Spelling those out would need a resolver of names.

**Cost.** None.

**Test.** `TestASchemaInTheOrderOfItsMakingHasNoSystemTables`.
