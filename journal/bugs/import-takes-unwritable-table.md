# An import took a table that could never be written

A model found it, testing the operator's tools (`ops`).

**How it showed.** The FTS5 table `notes` had its content in `notes_content`, and every write to that failed.

**Cause.** In a strand, SQLite protects any table with the name of a virtual table's part.

**Fix.** The import refuses that table by name.

**Cost.** None.

**Test.** `TestImportRefusesContentThatWouldPassForAPartOfItsIndex`.
