# Counts and row ids that are read late

A transaction conflicts only on what it was shown, so a row count is validated only if the application takes it. Go programs often take it after `Commit`.

| Option | Why not, or why |
|---|---|
| Validate every count and id | Every insert with an automatic id would conflict with every other, though nobody looked |
| Make a late read an error | Safe, but it breaks the commonest `database/sql` idiom, and `Result.RowsAffected` has no error to return |
| The leader returns every effect | HTTP takes them all anyway, and a device of the second release would take the extra results for a malformed answer |
| A flag in the program's header | A leader of the second release refuses flags that it doesn't know |
| **A step's state says "return my effect"** | That leader reads the new state as "answered", and commits as before. The device sees that the effects are missing, and they are an error |

The states are set when the program is encoded, since only then is it known what was left. So a program from HTTP is as it was.

A commit with results can lose them with its leader, and used to be `unknown_outcome` then. For a record with no open step that would have been a step back, so it is acknowledged, and only its late effects are an error.

## Without a commit

After a conflict, an unknown outcome or an early end, an effect that was never taken is an error. We kept one case: a plain rollback of a fresh or stale transaction leaves the snapshot's counts, which is how a dry run is written, and is true of a committed state.

## After a move

Writing the differential test showed a third time at which a count can be read: after the transaction has moved to a newer snapshot, which checks only what was taken. The count was then the old snapshot's, beside the new one's rows.
A local move now refreshes such results. On a voter the answer has no room for them, so taking one replays the record with it, and conflicts if it has changed.

## The differential test

`TestEveryWayMatchesSerialSQLite` runs fresh, chained, optimistic, remote and one-shot transactions at once, with timeouts and lost sessions, and replays the commits in plain SQLite. A transaction that did not commit must match the state that it was stamped with,
or for a validated rollback some state during its call. It excuses one thing: the automatic id that a fresh transaction is shown behind others in a chain, if nothing then confirms it.

At first it seldom met such an id. One differing answer makes a device stop giving them to transactions that begin alike, and all of the test's did. We saw that only by taking each fix out in turn, and finding that the test still passed.
