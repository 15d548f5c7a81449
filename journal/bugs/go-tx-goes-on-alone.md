# After a failed call of several statements, the Go driver's transaction went on alone

A model found it, testing the clients and connectors (`clients`). It is also the cause of `go-migration-refused`.

**How it showed.** With `libsql-client-go`, the statements after such a call committed one by one, and `Rollback` returned nil. Under `legacy_alter_table`, a call that succeeded was refused.

**Cause.** The driver appends a conditional `ROLLBACK` to each such call, unknown to the application.

**Fix.** The node leaves that step out, unless the call is a whole transaction of its own. The transaction stays open, as in SQLite. A review found that a call which ended one and began another was taken for whole, and it no longer is.

**Cost.** A program that relied on that `ROLLBACK` must send its own.

**Test.** `TestAFailedCallOfTheGoDriverLeavesItsTransactionOpen` and `TestTheGoDriverMayRunSeveralStatementsUnderASetting`.
