# A script that ended in ROLLBACK committed

A model found it, testing situations from other databases' public bug reports (`field`).

**How it showed.** `SAVEPOINT step; DELETE …; SAVEPOINT step; …; ROLLBACK` committed its `DELETE`.

**Cause.** `ROLLBACK` became `ROLLBACK TO step`, which stops at the innermost savepoint of that name. `COMMIT` became `RELEASE step` in the same way, and left the outer one open for a later statement to go back to.

**Fix.** The statement that opens such a transaction, and those that refer to it, get a name of our own, which scripts can't use. Random scripts then showed that Hrana's `sequence` went on past a `ROLLBACK` that ended nothing. It now stops there, as SQLite does. See [scripts](../scripts-and-imports.md#where-a-scripts-transactions-end).

**Cost.** The statements of such a script differ from the last release's, so repeating one under its key across the upgrade is `invalid`, and says that the first committed.

**Test.** `TestRandomScriptsMatchTheSQLiteShell`.
