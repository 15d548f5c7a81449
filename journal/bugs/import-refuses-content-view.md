# An import refused a view as an FTS5 table's content

A model found it, reviewing the fixes to SQL (`rsql`). [The refusal of an unwritable table](import-takes-unwritable-table.md) had caused it.

**How it showed.** The FTS5 table `notes` took its content from the view `notes_content`. The last release imported it, and it worked.

**Cause.** The check looked only at the name in `content=`. SQLite protects tables of that name, and not views.

**Fix.** It looks for an ordinary table of that name.

**Cost.** None.

**Test.** `TestImportRefusesOnlyATableThatWouldPassForAPartOfAnIndex`.
