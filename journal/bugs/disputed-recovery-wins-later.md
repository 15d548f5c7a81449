# A disputed recovery took the strand once its founder was an admin again

[Closing a history](../closing.md) has since ended what this entry leaves open, and lists its changed test.

A model found it, reviewing the change by which [old voters follow what they confirm](removed-voters-commit-after-recovery.md), which caused it.

**How it showed.** A former admin recovered, added a host, and went back when the voters returned. Later he was made an admin again. Within a minute the voters followed the dead recovery, and abandoned every commit since. A member that had followed it and slept did the same as the host.

**Cause.** Voters asked only whether the founder is an admin now, and whoever is left on a history goes on putting it to them. `recover` made the same mistake, in earlier releases too, and went on from the dead history.

**Fix.** The right must date from before the state that was recovered. The roster already had the log index at which a device joined, and now has that of each grant of `admin`.

Having voters remember their disputes would have lasted only until they were replaced.

**Cost.** About 30 bytes of settings for each member that a grant has made an admin.

**Tests.** `TestADisputedRecoveryStaysDeadWhenItsFounderIsAnAdminAgain`, `TestARecoveryDoesNotGoOnFromADisputedOneWhoseFounderIsAnAdminAgain` and `TestOnlyARightFromBeforeARecoveryCountsForIt`.

**Still open.** A leader of an earlier release stores nothing of when it granted `admin`, and drops these indexes when it changes the settings. The roster is then the same as if the founder had always been an admin, so no voter can tell.
Nor can the founder be asked: one that was restored from a backup is on the old history too, while its true recovery goes on. `TestARightThatAnEarlierReleaseGaveBackDoesNotCountForARecovery` shows it.
It takes a recovery that [still runs](dead-recovery-wins.md), on storage that didn't go back with its founder.
