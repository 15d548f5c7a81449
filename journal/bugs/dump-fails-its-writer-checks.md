# A dump was refused for the manual's first `CHECK`

A model found this, in the part `sql`.

**How it showed.** `CHECK (author = strand_member())` failed for every row of a dump, though the same rows were taken from a database file.

**Cause.** [In a script](imported-script-has-no-member.md), a check was told that the writer was a stranger.

**Fix.** It is told `NULL`. By SQL's own logic, what the check says of the writer is then unknown, and the rest of it still counts. A check that turns `NULL` into false, by `require` or `IS`, still fails. It cost nothing.

**Test.** `TestADumpIsImportedThoughItsChecksAskWhoWrote`. `TestADumpIsImportedThoughItsChecksRequireAWriter` is expected to fail.
