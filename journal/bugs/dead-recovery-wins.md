# A working strand was abandoned for a recovery that nobody could continue

A model found it, reviewing the change by which [old voters follow what they confirm](removed-voters-commit-after-recovery.md), which caused it. The real programs repeated it.

**How it showed.** An admin recovered, and a member followed and slept. The admin's phone was restored from an earlier backup, the hosts returned, and all worked on. When the member woke, the hosts abandoned every commit since, and nothing committed again.
The reverse happened too: a restored founder that led the old voters called the members back from a recovery whose hosts were running.

**Cause.** Voters asked only whether the founder had the right, and whether it was their leader. Neither says whether the recovery lives.

**Fix.** If the former voters answer and don't confirm, the asker calls the recovered strand's voters, and asks again to say that they run. Without that, a voter confirms only if it has no commit to lose, and disputes if the founder answers from the old history.

Having voters stop without abandoning anything would have left a strand whose founder is gone with no way on. Asking the founder alone fails while it sleeps.

**Cost.** Old voters that hold commits which the recovery lacks carry on until a majority of its voters is awake, as in earlier releases. A confirmation may take a second hearing. `Appeal` has one more field.

**Tests.** `TestAStrandThatHasGoneOnIsNotAbandonedForADeadRecovery`, `TestOldVotersFollowASleepingFounderAtOnceOnlyIfThatLosesNothing` and `TestARestoredFounderThatLeadsDoesNotUndoARecoveryThatRuns`.
