# A script that was cut short in a savepoint committed

A model found it, testing situations from other databases' public bug reports (`field`).

**How it showed.** `SAVEPOINT reload; DELETE FROM ledger; INSERT …` with no `RELEASE` committed. On a `database/sql` connection a bare `SAVEPOINT` succeeded, and the next `DELETE` committed at once.

**Cause.** The rewriting reported that the transactions didn't pair up, but two of its three callers ignored that, and relied on the engine, which refuses only an open `BEGIN`.

**Fix.** It returns an error that names the statement, and no statements.

**Cost.** Such scripts are refused.

**Test.** `TestRandomScriptsMatchTheSQLiteShell`.
