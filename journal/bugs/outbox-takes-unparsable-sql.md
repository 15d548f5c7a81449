# The outbox took some SQL that could never parse

A model found this, by reading the code behind the clients.

**How it showed.** A view's trigger with a faulty body, a faulty `ALTER COLUMN` and a faulty pragma were queued, and rejected only by the leader.

**Cause.** The parser stopped at the table that it had been lent for a view. The other two were not parsed, since one isn't SQLite's and the other acts as it compiles.

**Fix.** A view is lent too. A column's definition is parsed in a `CREATE TABLE`, and a pragma under a name that does nothing.

**Cost.** None.

**Test.** `TestCheckSyntax`.
