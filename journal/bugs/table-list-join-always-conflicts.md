# A join of `pragma_table_list` always conflicted between releases

A model found this, in the part `client-fixes`. No release had it.

**How it showed.** A transaction of the last release joined that list to a table, sorted by that table's row id, and wrote. An upgraded leader gave `conflict` at every try. Such joins also failed to compile if they said `main.sqlite_master.name`, used both of the schema table's names, or read `arg`.

**Cause.** The system's tables had been hidden from more joins, but [the check for a difference between releases](mixed-releases-always-conflict.md) knew only the schema table. And the catalog's stand-in has no schema, second name or hidden column.

**Fix.** The check asks whether the query was rewritten, and knows a quoted row id. A query by row id that names a column in one of those ways is left as it is.

**Cost.** Such a query lists the system's tables, as it did in the last release.

**Test.** `TestAConflictThatMixedReleasesWouldRepeatAsksForAnUpgrade` and `TestAQueryOfTheCatalogByRowIDMayNameItsColumnsInEveryWay`.
