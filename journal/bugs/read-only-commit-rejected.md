# A read-only transaction was rejected after a refused write

A model found it, testing the clients and connectors (`clients`).

**How it showed.** If the same write had lately run on the device, the transaction's end went to the leader, and was rejected.

**Cause.** A cached statement was returned together with its refusal, and so counted as having run.

**Fix.** A refusal returns no statement, cached or not.

**Cost.** None.

**Test.** `TestARefusedWriteLeavesNothingToCommitThoughItWasCached`.
