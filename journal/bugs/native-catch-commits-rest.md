# The native client commits the rest of a transaction whose body catches an error

A model found it, reviewing the changes to what a transaction shows (`review-c`).

**How it showed.** In `db.transaction`, a loop runs a statement that was prepared outside, for 1, 2 and 3, and skips failures as one that skips duplicates does. Rows 2 and 3 are stored, 1 is not, and `COMMIT` fails.

**Cause.** The `libsql` package [closes its stream](prepared-outside-splits-transaction.md) behind such a statement. The node fails that one, but the next come on new streams.

**What failed.** Behind a proxy we ignored the `close` and answered with a live baton, with and without a response to the `close`. Version 0.5.29 drops the baton either way.
Its next request is then like any new client's, and only the TCP connection could tie them, which a proxy shares among clients.

**Fix.** The client keeps its baton if the answer is an HTTP error, which had once been a nuisance after restarts. So the node answers that request with status 400, runs none of it, undoes the transaction,
and keeps the stream under the same baton. Later statements fail until the client's `COMMIT` or `ROLLBACK`. The baton says that a transaction was open, so this also holds after an expiry or a restart.
A call that fails before its own `COMMIT` gets such an answer too, and its transaction stays open.

**Cost.** None.

**Test.** `TestATransactionThatItsClientCutsOffCommitsNothingMore`, and with the real client `clients/js/native.test.js`.
