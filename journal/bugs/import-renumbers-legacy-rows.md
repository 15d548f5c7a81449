# An import renumbered the rows of a legacy file

A model found it, testing the operator's tools.

**How it showed.** A file in the format that SQLite wrote until 3.7.10 had a `DESC` index, and an FTS5 table over that table's hidden row ids. After the import a search gave the wrong row.

**Cause.** That format ignores `DESC`. The copy's index differs, so `VACUUM INTO` inserts row by row, with new ids.

**Fix.** For such a file, the ids of [each table at risk](live-legacy-import-refused.md) are compared with the copy's. If they differ, the import or restore is refused, and names a dump that keeps them.

**Cost.** It is refused even if nothing relies on those ids, or if a program deletes a row of such a table during the copy.

**Test.** `TestAnImportDoesNotRenumberTheRowsOfALegacyFile`.
