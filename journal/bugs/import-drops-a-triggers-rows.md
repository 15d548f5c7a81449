# An import dropped a trigger's rows, and skipped ids, as it tried another writer

A model found these, in the part `client-fixes`. [The search for a writer](dump-fails-its-writer-checks.md) caused them, and no release had them.

**How it showed.** Under `CHECK (author = strand_member())`, a script's `INSERT OR IGNORE` lost what its triggers wrote, and `AUTOINCREMENT` gave 2, 4, 6. One `INSERT` of 20,000 rows that repeated a key was not refused in 45 s.

**Cause.** Tries were compared by `changes()`, which leaves out triggers. A try that changed no row was not rolled back, though it had raised `sqlite_sequence`. Any rejection began a search, which was bounded only for each function.

**Fix.** Every try that may have written is rolled back, and hidden from `total_changes()` and `last_insert_rowid()`. Only a failed check begins a search, and a statement has one bound for all its tries. Releasing the savepoint has FTS5 write, which reset `changes()`, so the count from before is kept.

**What failed.** For a statement that can skip rows, we took the writer whose try changed the most. A tester broke that three times in the part `last-fixes`. A try with no checks set off a trigger's `RAISE(ROLLBACK)`. And a try that skipped a good row could win, because a trigger then wrote more. No count of rows tells the better try.

So such a statement now runs once, as `NULL`. By three-valued logic a plain check then skips only rows that it would skip for every writer. If the script has a writer's check with a word that can test for `NULL`, the statement is refused. That list of words is by hand, and a function that it lacks could still have a row skipped. A tester found `NOT NULL`, `json_set`, `ed25519_verify` and others missing, in the part `end-fixes`.

**Cost.** That refusal, even where no row would have been skipped, or the trigger with `IGNORE` is on another table. A very long statement may be refused though some pair of its values would pass.

**Test.** `TestAScriptsStatementTakesEffectOnceWhateverWritersAreTried`, `TestAScriptKeepsEachAuthorsRowsBesideOneThatIsSkipped`, `TestAScriptSkipsNoRowForWantOfAWriter`, `TestAScriptsTriggerCannotRollBackForARowThatIsSkipped`, `TestAScriptCountsItsChangesBesideAWritersCheckAndASearchIndex` and `TestTheSearchForAScriptsWriterIsBounded`.
