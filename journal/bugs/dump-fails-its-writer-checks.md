# A dump was refused for the manual's first `CHECK`

A model found this, in the part `sql`.

**How it showed.** `CHECK (author = strand_member())` failed for every row of a dump, though the same rows were taken from a database file.

**Cause.** [In a script](imported-script-has-no-member.md), a check was told that the writer was a stranger.

**Fix.** It is told `NULL`. By SQL's own logic, what the check says of the writer is then unknown, and the rest of it still counts. `require` would turn that into a failure, which would have stopped dumps that used to work, so inside a script's checks it lets `NULL` pass. Checks that ask for no writer are verified again afterwards. One that uses `IS` still fails. A tester showed that so do some which passed for a stranger, with `IS NOT NULL`, `iif` or `coalesce`. The fix stays, since the check that it mends is the manual's own.

**Test.** `TestADumpIsImportedThoughItsChecksAskWhoWrote` and `TestOnlyARequirementOfTheWriterIsWaivedInAScript`. `TestADumpIsImportedThoughItsChecksAskWhoTheWriterIs` is expected to fail.
