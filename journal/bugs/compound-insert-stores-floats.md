# A restricted member's compound insert stored integers as floats

A model found it while it tested other fixes to SQL.

**How it showed.** For a member without `write`, `INSERT … SELECT b UNION VALUES (1), (CAST(3 AS REAL))` stored 1.0, where anyone else's stored 1. Above 2⁵³ that lost digits.

**Cause.** SQLite makes a later `VALUES` of several rows a subquery, whose affinity and collation depend on what is around it. `notingSource` wraps the compound to note its row ids.

**Fix.** Any `INSERT` runs as it is if every part gives the word `NULL` for the id. Otherwise such a compound is refused, also if the list is in a subquery, where a later review found the same fault. So is a list in a subquery that starts a compound, or holds a `CAST` or `SELECT`. In 200,000 random queries with subqueries, no stored value now differs between members.

**Cost.** Such a member who gives ids must put that list first, and keep an inner one plain.

**Test.** `TestARestrictedMembersCompoundInsertKeepsItsIntegers` and `TestACompoundThatRunsAsItIsGivesNoRowID`.
