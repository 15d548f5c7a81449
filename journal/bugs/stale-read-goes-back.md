# A stale read went back behind a transaction

A model found it, testing positions (`positions`).

**How it showed.** A device that was behind ran `BEGIN IMMEDIATE` at position 70, and its next stale read was at 10.

**Cause.** A transaction that was declared to write moved to a voter by itself.

**Fix.** A device that keeps a copy runs a transaction on a voter only if its caller asks. One that has just begun to keep a copy opens no more snapshots there. See [where a transaction runs](../where-a-transaction-runs.md).

**Cost.** By default, a transaction on a device that is far behind waits for the replica, and after 12 s is `catching_up`. That includes a newcomer's first copy.

**Test.** `TestNoDefaultTransactionIsAheadOfTheNextStaleRead` and `TestATransactionOpensNoSnapshotOnAVoterOnceACopyIsBegun`.
