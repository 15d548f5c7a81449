# A stale read went back behind an answer that committed nothing

A model found it by reading, and a test reproduced it.

**How it showed.** A batch was rejected at position 75, and the next stale read was at 74, with no label. An `Update` that wrote nothing, and the batch of a member who can only read, did the same.

**Cause.** Each is a read, and each named the leader's or a voter's state. The replica had not reached it, or had not synced it.

**Fix.** A device with a copy names such a state only once its replica has it on disk.

- A transaction that writes nothing waits for the replica, as a fresh read does. A rollback names no position, so it doesn't.
- A rejection waits for half a second at most. If that isn't enough it has no position, since the verdict must be given anyway. A conflict doesn't wait.
  Nor does a device that had another verdict in the last 2 s: at first it did, which raised a busy strand's p99 from 110 ms to as much as 137.
- A reader's batch is a fresh read of the replica.

Counting these among the device's own commits would only have labelled the lower read. Giving an empty `Update` its snapshot's position would have put it before commits that it is known to follow.

**Cost.** A rejection takes up to a round trip longer, and may lack its position. On a device that is far behind, an `Update` that writes nothing and a reader's batch wait, and may fail with `catching_up`.

**Test.** `TestNoAnswerButACommitIsAheadOfTheNextStaleRead` and `TestAReplicaThatCannotCatchUpNamesNoStateThatItLacks`.

Another model showed it on the real programs meanwhile, in the core (`core/rejection-ahead-of-stale-read`).
