# One `main.` in a view or trigger barred every restore

A model found this, in the part `apps`.

**How it showed.** `restore` and `histories` failed with "malformed database schema", so a frozen strand showed no name to choose (`view-of-main-keeps-strand-frozen`).

**Cause.** Both attach a copy under another name, and SQLite then refuses to load an object that names `main`.

**Fix.** They attach with `writable_schema` on, under which SQLite passes over such objects. They read only the copy's tables and its list of objects, on a read-only connection.

**Cost.** None.

**Test.** `TestAStrandWhoseSchemaSaysMainCanBeRestored` and `TestRowsAreComparedThoughAViewSaysMain`.
