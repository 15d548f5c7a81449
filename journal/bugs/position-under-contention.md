# strand_position() was older than the rows beside it

A model found it, testing the SQL engine and the rules of membership (`rules`).

**How it showed.** A transaction read its position, moved to a newer snapshot by lining up or by losing its session on a voter, and then showed newer rows under the old number. Testing the clients found the remote form too.

**Cause.** The move replayed the record with its recorded position, as the leader must. So the check that all still held could not fail on that.

**Fix.** A snapshot always gives its own position, so a transaction that has shown another can't move. A provisional state has no position at all: a query that asks there waits for the head of a chain, or conflicts.

**Cost.** Such a transaction stays on its snapshot under contention, or gets `snapshot_expired` on a voter.

**Test.** `TestATransactionThatMovesHasItsNewSnapshotsPosition`, `TestARemoteTransactionThatReadItsPositionCannotMove` and `TestEveryWayMatchesSerialSQLite`.
