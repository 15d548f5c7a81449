# REPLACE passed the guards that the manual recommends

A model found it, testing the SQL engine and the rules of membership (`rules`).

**How it showed.** A member with `write` took over another's note with `INSERT OR REPLACE`, past a `BEFORE DELETE` trigger that forbade deleting it.

**Cause.** SQLite runs delete triggers for `REPLACE` only with `recursive_triggers` on.

**Fix.** A statement is refused if it erases a row that way from a table with a delete trigger, unless its member holds `schema` and so could drop the trigger. That covers `UPDATE OR REPLACE`, a table's own `ON CONFLICT REPLACE`, and an `OR REPLACE` that reaches into a view's trigger.

Switching `recursive_triggers` on would have made every trigger that stamps its own row loop for ever, and scripts would have differed from the shell without a word.

**Cost.** Such a member must use an upsert on those tables, even for its own rows. `REPLACE` had been skipping their triggers, those that keep a search index included.

**Test.** `TestReplaceCannotSkipADeleteTrigger`.
