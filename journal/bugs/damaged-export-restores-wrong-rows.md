# A damaged export was restored with wrong rows

A model found this while it tested the operator's tools.

**How it showed.** One bit of an export was flipped. `restore` and `create --from` succeeded, and an amount of 10 had become 74, or a payment was gone while its key said that it had committed.

**Cause.** The seal covered only the position. Where an index showed the damage, the import rebuilt it from the table, as it does for the indexes that earlier releases left out of step.

**Fix.** An export bears a CRC of all its pages, which an import checks unless the file has been edited. It is kept in the schema cookie: a table can't hold the sum of its own page, and the header's spare bytes must be zero. The first sum also covered free pages, and a model found that any large write which was rolled back then spoiled the file, since SQLite doesn't journal those.

**Cost.** Writing and importing each read the file once more. Damage can't be seen in an earlier release's export, a dump, or a file that was edited.

**Test.** `TestAnExportWithOneBitFlippedIsRefused`.
