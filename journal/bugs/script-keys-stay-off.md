# Foreign keys stayed off after a script's ROLLBACK

A model found it, testing situations from other databases' public bug reports (`field`).

**How it showed.** After `BEGIN; PRAGMA foreign_keys = OFF; ROLLBACK`, or the same in a savepoint, a later `DELETE` ran no cascade.

**Cause.** Each statement became exactly one, so that errors keep their numbers. `COMMIT` could become the pragma that switches keys on again, but `ROLLBACK` and `RELEASE` had other work to do.

**Fix.** A comment before such a statement tells the engine that a transaction ends there. It then also checks deferred keys and ends `defer_foreign_keys`, which a script's `COMMIT` had skipped. See [scripts](../scripts-and-imports.md#where-a-scripts-transactions-end).

**Cost.** A leader of the last release ignores the comment, and behaves as it did.

**Test.** `TestRandomScriptsMatchTheSQLiteShell`.
