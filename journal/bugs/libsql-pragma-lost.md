# The libsql package's PRAGMA foreign_keys=OFF succeeded and did nothing

A model found it, testing the clients and connectors (`clients`).

**How it showed.** After `db.exec("PRAGMA foreign_keys=OFF")`, SQLite's recipe for a rebuild cascaded and emptied the child table. With `db.pragma()`, the first rebuild was sound and the second cascaded.

**Cause.** The package closes its stream after every write and `COMMIT`. A setting on a stream that the same request closes was refused, but not in a batch, which is how it sends one.

**Fix.** A batch's step is refused too, also after statements that came before it or pragmas that only tune. A setting that this client sends outside a transaction and on a stream that stays open is refused as well, since its next write would lose it.

Two attempts failed. Answering the `close` with a baton that carried the settings did nothing, as the package drops its baton regardless. And counting any change of the stream's transaction as a preparation refused a `COMMIT` that had committed; only a new transaction or a setting that is switched on counts. Both showed only with the real package.

**Cost.** With that package, `db.pragma("foreign_keys=OFF")` before one migration used to work, and is now an error. The pragma goes inside the transaction.

**Test.** `TestASettingInABatchIsRefusedIfItsStreamClosesUnused`, `TestTheNativeClientIsRefusedASettingThatItWouldLose` and `TestTheCommitThatClosesAStreamWithASettingSucceeds`.
