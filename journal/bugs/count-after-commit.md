# Two members both won one voucher

A model found it, testing the clients and connectors (`clients`).

**How it showed.** Each ran `UPDATE … WHERE owner IS NULL`, committed, and then read `RowsAffected`, as `database/sql` programs do. Both were told 1, and both were given the same row id.

**Cause.** A count or id was validated only if it was taken before the end. Afterwards the result still held the snapshot's value. The conflict's own message recommended reading it then.

**Fix.** The device marks the writes whose count or id has not been taken, and the commit returns those. Without a commit they are an error. See [late effects](../late-effects.md).

**Cost.** A few bytes in the verdict and the voters' log for each such write. `RowsAffected` can now be -1, with the reason in `Result.Err`.

**Test.** `TestOnlyOneOfTwoCommitsIsToldThatItWon`, `TestAnEffectThatIsTakenAfterTheCommitIsTheCommits`, `TestAnEffectThatNobodyValidatedIsAnError` and `TestEveryWayMatchesSerialSQLite`.
