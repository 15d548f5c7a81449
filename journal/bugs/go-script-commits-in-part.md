# A large script committed in part, with no error

A model found it, testing the clients and connectors (`clients`).

**How it showed.** `Exec` of a 40 MB script through `libsql-client-go` returned nil, and left 16,152 of its 20,000 rows.

**Cause.** A statement that didn't fit the transaction's record was refused alone, though every other `too_large` ends the transaction. And above 20 MiB the driver sends a script as batches with no conditions, and commits without reading the errors of any but the first.

**Fix.** Such a statement ends its transaction, on the replica and on a storage member. For that driver, any failed step of such a batch fails the request and undoes the transaction.

**Cost.** A program can't go on in a transaction after a statement of over 1 MiB.

**Test.** `TestAStatementThatIsTooLargeEndsItsTransaction` and `TestALargeScriptOfTheGoDriverCommitsWholeOrNotAtAll`.
