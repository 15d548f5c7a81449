# A legacy file that was in use could not be imported

A model found it, testing [the check of a legacy file's row ids](import-renumbers-legacy-rows.md), which caused it. No release had it.

**How it showed.** While a program appended to a legacy file, nearly every import said that its row ids would change.

**Cause.** Each table's highest id was read after the copy, in a later snapshot.

**Fix.** Only a table with a `DESC` index and no `INTEGER PRIMARY KEY` is compared, and only up to the copy's last row. The id is read by a name that no column hides.

**Cost.** A row that is deleted from such a table during the copy still has the import refused.

**Test.** `TestALegacyFileMayGainRowsWhileItIsCopied` and `TestAColumnDoesNotHideThatAnImportWouldRenumberRows`.
