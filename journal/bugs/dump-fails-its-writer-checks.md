# A dump was refused for the manual's first `CHECK`

A model found this, in the part `sql`.

**How it showed.** `CHECK (author = strand_member())` failed for every row of a dump, though the same rows were taken from a database file.

**Cause.** [In a script](imported-script-has-no-member.md), a check was told that the writer was a stranger.

**Fix.** It is told `NULL`. By SQL's own logic, what the check says of the writer is then unknown, and the rest of it still counts. `require` would turn that into a failure, which would have stopped dumps that used to work, so inside a script's checks it lets `NULL` pass. Checks that ask for no writer are verified again afterwards.

That alone refused checks which had passed for a stranger, with `IS NOT NULL`, `iif` or `coalesce`, and still refused `author IS strand_member()`. So a statement that fails after a check has asked is tried again for a stranger, and then for each writer that it names. `OR IGNORE` doesn't fail, so it gets [the writer who keeps the most rows](import-drops-a-triggers-rows.md). To switch such checks off would be simpler, but would let in rows that break the rest of them.

**Cost.** A savepoint for each statement of a script that has such a check, and a few tries for each row if `NULL` fails it. One statement has one writer. A statement gets no second try if it has `OR ROLLBACK`, or asks for `changes()` or `last_insert_rowid()`. No dump has those.

**Test.** `TestADumpIsImportedThoughItsChecksAskWhoWrote`, `TestOnlyARequirementOfTheWriterIsWaivedInAScript`, `TestADumpIsImportedThoughItsChecksAskWhoTheWriterIs` and `TestAScriptSkipsNoRowForWantOfAWriter`.
