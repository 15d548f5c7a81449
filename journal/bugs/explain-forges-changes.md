# An `EXPLAIN` let a member forge a trigger's `changes()`

A model found it, testing the clients and connectors (`clients`).

**How it showed.** A trigger debited `WHERE balance >= amount` and required `changes() = 1`. After a write of one row and an `EXPLAIN DELETE`, any amount passed.

**Cause.** `changes()` gives the member's own last count until SQLite's counts move, since FTS5 overwrites SQLite's. The `EXPLAIN` zeroed that, so the trigger's update of no rows moved nothing.

**Fix.** In a statement whose triggers ask, a count of 0 is always believed. That closes every way of zeroing it.

**Cost.** None.

**Test.** `TestNoEarlierStatementForgesATriggersCount`.
