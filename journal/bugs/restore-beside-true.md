# A large restore left rows as they were beside a column named `true`

A model found it by reading, testing the clients and connectors (`clients`).

**How it showed.** A test's restore succeeded and didn't put the row back.

**Cause.** Rows were compared by `IS TRUE`, which then named that column.

**Fix.** `IS 1`.

**Cost.** None.

**Test.** `TestARestoreComparesRowsBesideAColumnNamedTrue`.
