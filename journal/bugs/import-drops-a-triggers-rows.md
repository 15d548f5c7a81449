# An import dropped a trigger's rows, and skipped ids, as it tried another writer

A model found these, in the part `client-fixes`. [The search for a writer](dump-fails-its-writer-checks.md) caused them, and no release had them.

**How it showed.** Under `CHECK (author = strand_member())`, a script's `INSERT OR IGNORE` lost what its triggers wrote, and `AUTOINCREMENT` gave 2, 4, 6. One `INSERT` of 20,000 rows that repeated a key was not refused in 45 s.

**Cause.** Tries were compared by `changes()`, which leaves out triggers. A try that changed no row was not rolled back, though it had raised `sqlite_sequence`. Any rejection began a search, which was bounded only for each function.

**Fix.** Every try that may have written is rolled back, and hidden from `total_changes()` and `last_insert_rowid()`. Tries are compared by all the rows that they change. A statement that can skip rows, by its own `IGNORE` or a trigger's, is also run with no checks: if that keeps more, the writers are searched for the one who loses the fewest. Otherwise only a failed check begins a search, and a statement has one bound for all its tries.

A tester then showed that the try with no checks could set off a trigger's `RAISE(ROLLBACK)`, so a script that defines one has no such try. And releasing the savepoint has FTS5 write, which reset `changes()`, so the count from before is kept.

**Cost.** In a script that has such a check, a statement that can skip rows runs three times or more. A very long statement may be refused though some pair of its values would pass.

**Test.** `TestAScriptsStatementTakesEffectOnceWhateverWritersAreTried`, `TestAScriptsTriggerCannotRollBackForARowThatIsSkipped`, `TestAScriptCountsItsChangesBesideAWritersCheckAndASearchIndex` and `TestTheSearchForAScriptsWriterIsBounded`.
