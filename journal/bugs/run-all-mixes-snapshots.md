# RunAll gave a count from one snapshot and rows from another

A model found it, reviewing the changes to what a transaction shows (`review-c`).

**How it showed.** Under contention, a default transaction ran `UPDATE seats SET seen = 1` and `SELECT count(*) FROM seats` in one `RunAll`, and rolled back with no error. It was told that it had updated 7 rows of 9, and likewise in 927 of 950 tries.

**Cause.** A transaction that lines up moves to a newer snapshot, and brings up to date the counts that it has yet to hand out. But `RunAll` listed its results only as it returned, so a move at its second statement missed the first.
`CommitWith` runs its statements in the same way, so it could record the old count and conflict on it.

**Fix.** Each result is listed as soon as its statement has run.

**Cost.** None.

**Test.** `TestAnEffectFromBeforeAMoveInTheSameCallIsThatOfTheNewSnapshot`.
