# A temporary table cancelled a broken deferred key

A model found this, in the part `sql`.

**How it showed.** A member with only `write` inserted a payment for a missing account. It then added a generated column with a deferred key to a temporary table that had a row, and deleted that row. The payment committed.

**Cause.** SQLite keeps one count of deferred violations for all schemas. The temporary orphan was never added to it, and its deletion took one off.

**Fix.** After a temporary definition with a deferred key, the commit checks every key of the strand, as it does after keys were off. Refusing such definitions would have stopped honest scripts too. A generated column that was added to one of the strand's own tables had its key checked for no row, so that now gets the same check.

**Cost.** Such a transaction reads every table that has a foreign key, within its usual time.

**Test.** `TestATemporaryTableCancelsNoBrokenKey` and `TestAGeneratedColumnIsAddedOnlyIfItsKeyHolds`.
