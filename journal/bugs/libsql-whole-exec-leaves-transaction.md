# After a whole transaction failed in one `exec`, the `libsql` package was outside any

A model found it by reading, and it repeated with the real client. It is fixed, but for statements that show nothing of it.

**How it showed.** `exec("BEGIN; …; COMMIT")` failed, and nothing of it committed. SQLite would leave the transaction open, and `inTransaction` said so. If the program went on without `ROLLBACK`, its statements committed alone.

**Cause.** The client closes its stream in the same request, and its next one has no baton.

**Fix.** A client that takes itself to be in a transaction leaves out the `close` that follows every other write, or sends a `COMMIT` behind its statements. Such a request on a stream with no transaction now puts the stream in a failed one, with a baton, until `ROLLBACK` or `BEGIN`.

The client sends that form at three other times, and each had to be told apart:

| When | How it is told |
|---|---|
| A statement that was prepared in an earlier transaction runs outside any | It wants rows, as `exec` doesn't. So only `exec` counts |
| A cursor has run the `COMMIT` or `ROLLBACK`, which the client doesn't notice | The baton records that |
| Its `ROLLBACK` met an expired stream, and it ignored the rest of the reply | That error is now a step's, so `inTransaction` turns false |

**Cost.** A program that ignores such a failure has its writes refused until it rolls back or begins again. That holds after `OR ROLLBACK` too, as in any transaction here. The first form of this fix [refused correct programs](libsql-cached-statement-wedges.md).

**Test.** `TestTheNativeClientStaysInAWholeTransactionThatFailed`, `TestTheNativeClientCanBeginAfterACallThatFailed` and `TestTheNativeClientCanWriteOnceItsTransactionHasEnded`. `clients/js/native.test.js` runs the real client.

## Still open

`TestAStatementPreparedBeforeAFailedCallStaysInItsTransaction` and `TestAStatementPreparedAfterAFailedCallStaysInItsTransaction` are expected to fail. If the next write is a prepared statement, its request is byte for byte that of a client in no transaction.
The client keeps four things from one call to the next, and none can carry the difference:

| What | Why not |
|---|---|
| The baton | It is kept only if the reply has an error, and then `inTransaction` stays false. That was tried: a correct program, which rolls back only if it is true, was refused for good |
| `inTransaction` | It shapes only `exec` and statements that are prepared afterwards |
| The reply's `base_url` | It must be absolute. Behind a proxy the node doesn't know its address, and a wrong one would send the token elsewhere |
| The TCP connection | A proxy's pool, or the Rust crate's, shares it with other streams, which would be refused in this one's place |

**Closed since,** by [refusing such a call](../refusals-inside-transactions.md).
