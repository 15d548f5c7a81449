# The `libsql` package was held in a transaction that it wasn't in

A model found these, testing [the fix for a failed `exec`](libsql-whole-exec-leaves-transaction.md), which caused them. No release had them, but for the last, which 9df918d has too.

| How it showed | Cause | Fix |
|---|---|---|
| A statement that was cached in a transaction ran outside one, just after another was prepared. It and all that followed got "send ROLLBACK" | Any `describe` was taken to be that statement's | A prepared statement no longer counts. A hash of its text would still have refused a program that prepares the same text twice |
| Writes were refused after `prepare("ROLLBACK").get()` | The baton recorded a cursor's end only of a transaction that the stream held | It records any |
| So they were after `exec("SAVEPOINT a; …; COMMIT")` had been refused | Its `COMMIT` was taken for an earlier transaction's | A savepoint before it counts as a beginning |
| A second `BEGIN` in an undone transaction was accepted, and the rest committed without the start | `BEGIN` ended any undone transaction | It ends only one that the stream has rejoined |

**Cost.** After a failed `exec` with no `ROLLBACK`, a newly prepared write commits alone again, as in 9df918d. The rest of that fix is kept, since its bug was a silent partial commit.

**Test.** `TestTheNativeClientCanRunAStatementCachedInAnEarlierTransaction`, `TestTheNativeClientCanRollBackAFailedCallByACursor`, `TestASavepointThatIsRefusedLeavesTheNativeClientInNoTransaction` and `TestASecondBeginDoesNotSplitTheNativeClientsUndoneTransaction`.
The real client also ran 1,160 short programs that end their transaction whenever a local SQLite is in one. Those that were then refused had all left out the `ROLLBACK` that [the manual](../../docs/http.md) demands after `OR ROLLBACK` or `RAISE(ROLLBACK)`.
