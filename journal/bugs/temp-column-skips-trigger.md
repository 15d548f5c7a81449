# A temporary table's column skipped a trigger

A model found it, testing the clients and connectors (`clients`).

**How it showed.** A member with `write` added a generated column that held `RAISE(IGNORE)`, and read it in `RETURNING`.

**Cause.** `RAISE` was refused only in a `CREATE TEMP`.

**Fix.** It is refused in every definition that turns out to be about a temporary object, an `ALTER` or an index too.

**Cost.** None.

**Test.** `TestATemporaryTableGetsAWriterPastNoRule`.
