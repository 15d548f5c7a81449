# A table's own `REPLACE` skipped its guards behind a view

A model found it, testing the clients and connectors (`clients`).

**How it showed.** A member with `insert:` on a view took over another's row, past a `BEFORE DELETE` trigger.

**Cause.** Rows that a trigger's insert erased were watched only if the member's statement said `OR REPLACE`.

**Fix.** They are also watched in each table whose definition says `ON CONFLICT REPLACE`.

**Cost.** Such a write needs `schema`, as the manual said. If that table is the parent of an `ON DELETE` action, and a trigger fills it, a trigger's own delete from it is [refused too](own-replace-refuses-a-delete.md), as under `OR REPLACE`.

**Test.** `TestATablesOwnReplaceSkipsNoTriggerBehindAView`.
