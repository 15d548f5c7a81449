# A second nested `transaction()` of the `libsql` package committed alone

A model found this, in the part `memory-fixes`.

**How it showed.** The first nested call failed and undid the outer debit. The application caught that, and its next nested call committed a credit.

**Cause.** [The fix for a lost `ROLLBACK`](libsql-writes-vanish-after-outage.md) at first let the `BEGIN` after a refused one start afresh, to do without a timer. It was never released.

**Fix.** The stream stays aborted until `ROLLBACK`, or until it expires two minutes later.

**Cost.** After a lost `ROLLBACK`, the connection's transactions fail for up to two minutes, unless it repeats that.

**Test.** `TestABeginShowsThatARollbackWasLost`.
