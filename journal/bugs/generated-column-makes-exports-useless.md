# A generated column made every export useless

A model found this, in the part `backups`.

**How it showed.** A migration added `invoice AS (note ->> 'invoice')`, and one old row's note was `''`. The strand worked, but every restore and import of it failed with a bare "malformed JSON".

**Cause.** SQLite adds a virtual column without computing it. Its integrity check computes it, and so does an insert.

**Fix.** `ADD COLUMN` computes the column for every row, and is refused by name if that fails. The tester's script therefore now stops at that statement. With the row corrected after the refusal, it passes.

An export of a strand that already has such a row is imported, with that table unchecked. Any other file is refused with the names of the table and the column. A restore that has to insert the row still fails, since SQLite can't: correct the row in the file first.

**Cost.** Adding a generated column reads its table.

**Test.** `TestAGeneratedColumnIsAddedOnlyIfEveryRowCanHaveIt` and `TestAnExportIsImportedThoughARowLacksItsGeneratedValue`.
