# A repeated keyed COMMIT was told to start again

A model found it, testing the clients and connectors (`clients`).

**How it showed.** The repeat got `STREAM_EXPIRED`, which means a rollback, though the money had moved.

**Cause.** A spent baton looked like an expired one.

**Fix.** The node remembers the latest batons that expired unused. With any other unknown baton, a keyed request that could commit gets `unknown_outcome`. Withdrawing the key to get a verdict was rejected: it would spend the key of a transaction that had merely expired.

**Cost.** A keyed `COMMIT` that is first sent after a restart gets `unknown_outcome` too.

**Test.** `TestARepeatedKeyedCommitIsNotSaidToBeRolledBack`.
