# An import still took a table that could never be written

A model found it, reviewing the fixes to SQL (`rsql`).

**How it showed.** The table `notes_content` stood beside an FTS5 table `notes` that had no content.

**Cause.** [The check](import-takes-unwritable-table.md) asked whether the table was the index's content, but SQLite goes by the name alone.

**Fix.** A table of that name is refused beside any FTS5 table that doesn't own it.

**Cost.** None.

**Test.** `TestImportRefusesOnlyATableThatWouldPassForAPartOfAnIndex`.
