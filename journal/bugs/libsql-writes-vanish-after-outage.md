# After a lost `ROLLBACK`, the `libsql` package's writes reported success and never committed

A model found this, in the part `clients`.

**How it showed.** A proxy was down for half a second inside `transaction()`, which threw. Every later write on that connection succeeded and was never stored, and every `transaction()` failed, for as long as it was used.

**Cause.** The client sends `ROLLBACK` once, and keeps its baton if that fails. So later writes joined the old transaction, and each renewed its stream.

**Fix.** A failed request changes nothing in the client, so a lone write after it is byte for byte the transaction's own next statement, as a proxy's record of the real client confirmed. No node can refuse one without the other at that moment. But it can refuse the mixture while all is well, so that no working application has it:

- The `libsql` package's `BEGIN` is refused on a strand's own URL. Beneath `tx/`, it gets nothing but transactions. There the request after a lost `ROLLBACK` is always a `BEGIN`, which shows the loss.
- The Go driver's pool closes a stream before each reuse, so only a `sql.Conn` was at risk. Its baton says that it has held a transaction, and its lone writes are then refused. Its reads aren't, since migration tools read their version on the same connection; after a `Rollback` that returned an error they see the open transaction, as in SQLite.

A first fix only let a `BEGIN` show the loss. Writes before that `BEGIN` still vanished. What else was weighed:

| Option | Why not |
|---|---|
| Refuse the package's `BEGIN` everywhere | Exact, but it has no other kind of transaction |
| Notice the mixture with no second URL, as for Go | The package drops its baton at every `COMMIT`. It keeps only a `base_url`, which a node behind a proxy can't know |
| Tie a transaction to its TCP connection | Blind behind a proxy, which is where requests get lost, and wrong behind one that opens a connection for each request |
| End a transaction after a second's silence | It misses a shorter outage, and fails sound transactions on a busy machine |
| Let a second `BEGIN` start afresh | A program that tries `BEGIN` to learn whether it is in a transaction would have that split |

**Cost.** Every application of the `libsql` package that uses transactions must open a second connection. Its first `BEGIN` gives the line to add. The first script, which mixes the two, now finds every confirmed write stored and every `transaction()` refused. With the second connection added, every confirmed write is stored too, but the script still fails: it wants a transaction within six seconds of the outage, and those are refused for two minutes.

**Test.** `TestTheNativeClientGetsNoTransactionWhereItMayWriteAlone`, `TestAConnectionForTransactionsRunsNothingOutsideOne`, `TestTheGoDriverWritesNothingAloneOnAConnectionThatHeldATransaction`, `TestABeginShowsThatARollbackWasLost`, and the last of `native.test.js`, with the real client behind a failing proxy.
