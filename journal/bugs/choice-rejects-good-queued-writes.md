# Good queued writes were rejected as "from a backup" after a choice

A model found this, in the part `operator`.

**How it showed.** A phone dismissed a write of the old history, followed a recovery, paid three times and restarted. Once the old history was chosen, all three were rejected.

**Cause.** The outbox kept one position for its latest commit, and lowered that to the fork on going back. Its own dismissed commit then looked like another copy's.

**Fix.** It keeps that position for each of the last 16 histories that it has left, and takes it up again in one that holds it.

**Cost.** One small record. A device that followed the recovery under an earlier release has none.

**Test.** `TestADismissedCommitOfTheChosenHistoryRejectsNoLaterWrite`.
