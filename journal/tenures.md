# Tenures: pages record their descent

## The problem

A copy of pages leaps over every index at which a checksum would show that the voters have lost commits. So [the copy compared sessions](bugs/overtaken-replica-drops-commits.md), whose numbers never fall. That missed joins, and the commits of a device that wrote on through the rollback. The last replica that held those was overwritten without a word.

## The options

| Option | Why not, or why |
|---|---|
| Sessions alone | They can only disprove descent |
| A row for each Raft term | A rollback uses terms again |
| A hash of each commit | A row for every payment |
| **A row for each tenure that commits, with a random name and its first position,** like PostgreSQL's timelines | Kept |

A state descends from another if it has that one's last tenure, and the next began at or after that one's position. A recovery adds a row too.

## What the first version missed

It was 2b8b0017, and these were found by reading it:

- **It dropped the sessions' check.** Replicas of earlier releases have no rows, and a rejection takes no position. Both checks now run.
- **It didn't compare positions,** so a strand that was rolled back within a tenure, and had committed nothing since, passed.
- **Its rows were never deleted.** An only voter on a phone begins a tenure at each start. The last 1,024 are kept, in under 80 KB.
- **The copy that `recover` makes had no check.** `TestAnOvertakenAdminThatRecoversSavesItsCommits` saves nothing without it.

A second model found one more. **A copy across a recovery had no check,** though the recovery added its row. Only the council's index and term were compared, and a rollback uses those twice. So a phone that held the last copy of a rolled-back commit followed a recovery and saved nothing (`TestAFollowerSavesCommitsThatARollbackLostBeforeTheRecovery`). Tenures are now compared there too. Sessions are not, since the closing itself leaves a verdict that no recovery holds.

## What it costs

A replica that has missed 1,024 tenures can't be shown to descend. Falling back on sessions would bring the silent loss back, so it saves a copy and warns, though most likely nothing was lost.
A rollback that happened, and was overtaken, wholly under an earlier release is still judged by sessions alone.

## Tests

`TestTenuresShowWhetherAStateDescendsFromAnother` is new. `TestSessionsShowALostVerdictWhereverItsRowIs` is back, with the same cases. `TestAnOvertakenReplicaSavesTheCommitsOfADeviceThatWroteOn` was expected to fail, and now demands the copy.
