# changes() was wrong after a write that reached FTS5

A model found it, testing the SQL engine and the rules of membership (`rules`).

**How it showed.** A restricted member inserted three rows, was told 1, and could never commit.

**Cause.** FTS5 stores its index at each savepoint, with statements that overwrite SQLite's count. The device put a savepoint round the member's statement, and the leader's replay did not.

**Fix.** `changes()` gives the count of the member's last write, except inside a trigger that has changed rows. The replay uses the same savepoints as the device, since `total_changes()` sees them too.

**Cost.** A savepoint on the leader for each write of a restricted member in an interactive transaction.

**Test.** `TestChangesCountsTheStatementAndNotItsSearchIndex`.
