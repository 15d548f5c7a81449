# After a rolled-back ALTER COLUMN, values were under the wrong names

A model found it, testing the SQL engine and the rules of membership (`rules`).

**How it showed.** `BEGIN; … DROP COLUMN …; … ALTER COLUMN …; ROLLBACK; SELECT *` showed three values under two names.

**Cause.** Reloading the schema clears SQLite's note that the transaction has changed it, so `ROLLBACK TO` kept the undone one in memory. Loading a dump's virtual tables did the same.

**Fix.** Once a transaction has reloaded the schema, the engine does so again after each `ROLLBACK TO`.

**Cost.** Only those transactions pay.

**Test.** `TestARolledBackEditLeavesNoColumnsBehind`.
