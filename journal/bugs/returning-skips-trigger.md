# RETURNING RAISE(IGNORE) skipped a table's triggers

A model found it, testing the SQL engine and the rules of membership (`rules`).

**How it showed.** A member who could only insert payments added `RETURNING RAISE(IGNORE)`, and spent one credit three times. The trigger that debits never ran.

**Cause.** SQLite compiles `RETURNING` as the table's first AFTER trigger, so it accepts `RAISE` there. `RAISE(IGNORE)` then ends the row's work, successfully, before the schema's own triggers.

**Fix.** `RAISE` is refused in any `INSERT`, `UPDATE` or `DELETE`, and in a temporary definition, since a view that `RETURNING` reads can call it too.
An error of type in `RETURNING` had the same effect for a member with `write` who went on to commit, because SQLite doesn't undo such a statement. It is now undone. See [what a member may write](../member-grammar.md).

**Cost.** A savepoint for each statement with `RETURNING` in an interactive transaction.

**Test.** `TestReturningCannotSkipATrigger`.
