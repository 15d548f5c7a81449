# After a whole transaction fails in one `exec`, the `libsql` package is outside any

A model found it by reading, and it repeats with the real client. It is open.

**How it shows.** `exec("BEGIN; …; COMMIT")` fails, and nothing of it commits. SQLite would leave the transaction open, and `inTransaction` says so. If the program goes on without `ROLLBACK`, its statements commit alone.

**Cause.** The client closes its stream in the same request, and its next one has no baton.

**What was tried.** A baton in the answer to `close` is dropped. An error for `close` makes the client keep it, and later statements are then refused. But `inTransaction` is false, so a correct program, which rolls back only if it is true, was refused for good.
The next write has a form of its own, with no `close`, but so has any statement that was prepared inside an earlier transaction.

**Test.** `TestTheNativeClientStaysInAWholeTransactionThatFailed`, which is expected to fail.
