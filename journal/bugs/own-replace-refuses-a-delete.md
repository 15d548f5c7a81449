# A trigger's plain delete was refused as a `REPLACE`

A model found it, reviewing the fixes to SQL (`rsql`). [The fix for a table's own `REPLACE`](own-replace-through-view.md) had caused it.

**How it showed.** A member with `write` could no longer insert into a table whose trigger prunes old rows. The table had a `DELETE` trigger, a child with `ON DELETE CASCADE`, and some `ON CONFLICT REPLACE`.

**Cause.** Beside a cascade, a trigger's delete can't be told from an erasure. That doubt fell on every table with such a clause that the statement wrote.

**Fix.** It falls only on tables that a trigger inserts into or updates, since the statement's own erasures are known exactly. `NOT NULL ON CONFLICT REPLACE` erases nothing, and no longer counts.

**Cost.** None. Where triggers both fill such a table and delete from it, the refusal stays.

**Test.** `TestATriggersDeleteIsNotTakenForATablesOwnReplace`.
