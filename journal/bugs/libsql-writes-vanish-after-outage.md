# After a lost `ROLLBACK`, the `libsql` package's writes reported success and never committed

A model found this, in the part `clients`.

**How it showed.** A proxy was down for half a second inside `transaction()`, which threw. Every later write on that connection succeeded and was never stored, and every `transaction()` failed, for as long as it was used.

**Cause.** The client sends `ROLLBACK` once, and keeps its baton if that fails. So later writes joined the old transaction, and each renewed its stream.

**Fix.** Only in part. A `BEGIN` of this client, or of the Go driver, inside a transaction now undoes that, and says that the writes since the lost `ROLLBACK` have not committed. Later writes fail. `ROLLBACK` frees the connection at once, and otherwise its stream expires after two minutes, used or not.

Writes before that `BEGIN` still report success. A failed request changes nothing in the client, so such a write is byte for byte the transaction's own next statement, as a proxy's record of the real client confirmed. No node can refuse one without the other. What was weighed:

| Option | Why not |
|---|---|
| Refuse this client's `BEGIN` | Exact, but it has no other kind of transaction |
| Tie a transaction to its TCP connection | Blind behind a proxy, which is where requests get lost, and wrong behind one that opens a connection for each request |
| End a transaction after a second's silence | It misses a shorter outage, and fails sound transactions on a busy machine |
| Let a second `BEGIN` start afresh | A program that tries `BEGIN` to learn whether it is in a transaction would have that split |

**Cost.** A program that tries `BEGIN` in that way now loses its transaction, with an error. It should ask `inTransaction`.

**Test.** `TestABeginShowsThatARollbackWasLost`, `TestAForsakenStreamExpiresThoughItIsUsed` and `native.test.js`. `TestAWriteStraightAfterALostRollbackPassesForItsTransactionsOwn` shows what is left.
