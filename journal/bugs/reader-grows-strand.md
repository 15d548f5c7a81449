# A member with only read committed, and grew every replica

A model found it, testing the SQL engine and the rules of membership (`rules`).

**How it showed.** `DROP TABLE IF EXISTS absent; SELECT randomblob(250000)`, under 40 keys, made 40 commits and added 10 MB that no admin could delete.

**Cause.** Anyone may run a definition that has nothing to do, so that every app can migrate as it starts. That made the queries beside it a write, whose results are stored under its key.

**Fix.** Such a member's device runs its batches as remote reads. The leader refuses one that would commit with a query, so a slow one fails on trial and holds nobody up.

Letting the leader answer without a commit looked simpler. But results are found again by their position, so a resend would have been given those of another member's commit.

**Cost.** A reader's batch has no position of its own, and its key is not used up. Its queued queries are rejected, and so are those that a device of the last release sends in a batch.
A queued definition with nothing to do still takes a position, and stores no more than a rejection does.

**Test.** `TestAMemberThatOnlyReadsCommitsNothing`.
