# A contended transaction could not find its own trigger's row

A model found it, testing the clients and connectors (`clients`).

**How it showed.** Eight callers inserted a user, whose trigger opened a wallet under `new.id`. A few in 400 then found no wallet, and `Update` returned that as final.

**Cause.** Behind others in a chain, a transaction is shown its future id, and its row is moved there on the committed state. What the trigger had made of the old id stayed. The next answer differed on the two states, and the one from the half-moved state was shown.

**Fix.** No id is given in advance if a trigger reads the id column or calls `last_insert_rowid()`; the insert waits for the head of a chain. And once an id has been given in advance, an answer that differs is a conflict, and is not shown.
We first meant to stop at any trigger. But a ledger's triggers usually move balances or forbid updates, and never look at the id, so SQLite's authorizer now says which do.

**Cost.** Inserts that read back an automatic id, into a table whose triggers use it, commit one in a round under contention, where they shared one. An FTS5 index that is kept by triggers is such a case. A statement, and not only `COMMIT`, can now conflict on the replica.

**Test.** `TestARowIsRenumberedOnlyIfNoTriggerUsesItsID`, `TestATransactionThatCountsAfterItsInsertStillCommits` and `TestEveryWayMatchesSerialSQLite`.
