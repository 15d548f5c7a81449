# A transaction that wrote only temporary tables could conflict

A model found this, in the part `phones`.

**How it showed.** `CREATE TEMP TABLE`, a query, another device's write and `COMMIT` gave `conflict`.

**Cause.** Every statement but a query counted as a write, so the transaction went to the leader.

**Fix.** The record tells temporary writes from lasting ones, and a transaction with only the former ends at its snapshot. A mistake here would drop a confirmed write. So a write is temporary only if the authorizer saw no write to the strand, and SQLite also says that it has not opened that file for writing.
A voter's answer says 2 for such a write. An earlier release reads that as any write, and never sends it.

**Cost.** None.

**Later.** Temporary writes that traveled with the commit, as `CommitWith` sends them on a voter or under a key, had not run yet, and could still conflict. Those that name only the transaction's temporary tables now run first, which on a voter is the same one round trip. The text only chooses the way: the record still says what was written.

**Test.** `TestWritingOnlyTemporaryTablesNeverConflicts`, with `TestALastingWriteBesideTemporaryOnesIsCommitted` as the guard. `TestATemporaryWriteThatIsSentWithTheCommitNeverConflicts` shows the later fix.
