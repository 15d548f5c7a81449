# A temporary table with no name let a writer set pragmas

A model found it, testing the clients and connectors (`clients`).

**How it showed.** After `CREATE TEMP TABLE ""(x)`, a member with `write` set `user_version`.

**Cause.** A statement that defines nothing has the empty name for its object, and so passed for one about that table.

**Fix.** Only definitions are looked up.

**Cost.** None.

**Test.** `TestATemporaryTableGetsAWriterPastNoRule`.
