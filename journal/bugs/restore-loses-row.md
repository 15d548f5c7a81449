# restore deleted a good row

A model found it, testing situations from other databases' public bug reports (`field`).

**How it showed.** A large strand had the rows 'ab' and 'AB' under a `BINARY` key on a `NOCASE` column. One had changed, and after `restore` the other was gone.

**Cause.** Rows that differed were deleted by the column's collation, and only those were put back.

**Fix.** They are matched and deleted by the key's own collations. A restore now also puts back `application_id` and the sign of a zero, and takes a table whose columns use every name of its row id.

**Cost.** None.

**Test.** `TestAStrandsOwnExportCanBeRestored`, which restores in both ways.
