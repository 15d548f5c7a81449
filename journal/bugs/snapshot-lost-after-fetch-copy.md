# A transaction that lost its snapshot after `FetchCopy` could not go on

A model found it by reading, and a test repeated it.

**How it showed.** A transaction had had a result on a storage device, the device began to fetch a copy, and the storage device dropped the snapshot. The next statement failed with `snapshot_expired`, though all that it had read still held.

**Cause.** A newer snapshot on a voter may be ahead of the new copy, and the next stale read would then go back. So none was opened, and only a transaction that had shown nothing was moved to the copy.

**Fix.** It goes on with the voter, and that answer waits until the copy has its state.

**Cost.** That statement waits for the copy, and may fail with `catching_up`, as the first of a new transaction would.

**Test.** `TestATransactionThatLosesItsSnapshotGoesOnThoughACopyIsBegun`.
