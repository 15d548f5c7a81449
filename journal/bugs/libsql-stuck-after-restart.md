# The libsql package never recovered from an expired stream

A model found it, testing the clients and connectors (`clients`).

**How it showed.** After a restart inside a transaction, its `ROLLBACK` and every later call failed.

**Cause.** It gives up a baton only on a reply with status 200, and got 400.

**Fix.** Its request that ends in `close` gets 200, with `STREAM_EXPIRED` inside and no baton. The `ROLLBACK` still fails, since under `/optimistic/` success would vouch for what the transaction saw.

**Cost.** None.

**Test.** `TestTheNativeClientIsRidOfAnExpiredBaton`.

**It came back** when the `ROLLBACK` was sent while the node was down, as `db.transaction()` does: no other ever follows. Now that client's `BEGIN` on an expired baton opens a new stream. Its other calls fail until then, since they may belong to the lost transaction. `TestTheNativeClientCanBeginAfterItsRollbackWasLost` shows it.
