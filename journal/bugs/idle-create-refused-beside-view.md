# `CREATE TABLE IF NOT EXISTS` was forbidden once a view had the name

A model found this, in the part `apps`.

**How it showed.** A migration put a view in a table's place, as the manual advises. Old apps then failed at their start, for members without `schema`.

**Cause.** The check for an idle definition looked for an object of the same type. To SQLite's `CREATE`, a table and a view are the same.

**Fix.** So they are to the check.

**Cost.** None.

**Test.** `TestAnIdleCreateNeedsNoRightThoughAViewHasTheTablesName`.
