# The native client committed the tail of a transaction

A model found it, tracing the `libsql` package's requests. The manual had it as a note.

**How it showed.** `insert = db.prepare(…)` and then `db.transaction(() => { insert.run(1); insert.run(2) })`, which is that package's usual form, stored 2 and not 1. Only `COMMIT` failed.

**Cause.** A statement that was prepared outside a transaction sends `close` behind itself. That rolls back, and the later statements come on new streams, where nothing ties them to the transaction.

**Fix.** The node knows that request: a batch, `get_autocommit` and `close`, inside a transaction from an earlier request. It answers the batch with an error that names the cause, so the client throws before it sends more.

**Cost.** None. A program that caught this error was still [left outside any transaction](native-catch-commits-rest.md).

**Test.** `clients/js/native.test.js`.
