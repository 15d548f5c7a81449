# A `recover` that a crash cut short takes effect when its device next starts

[Closing a history](../closing.md) has since ended what this entry leaves open, and lists its changed test.

A model found it, testing the core (`core`), with slowed syncs. **It is open.**

**How it shows.** The admin's laptop dies in the last two syncs of `recover`, which fails with `unknown_outcome`. The voters return, and commit. When the laptop starts, they follow its recovery, and those commits end in `abandoned-*` files.

**Cause.** The recovery is on disk, and old voters follow any that an admin made and that runs. The same happens if the laptop dies just after a `recover` that succeeded.

**The attempt.** A device that started with a recovery installed, but not entered, left it so. It asked the old voters for a read index, and went back to them if they gave one. Only a repeated `recover` finished the move.
The device was then stopped at each of the four syncs of a `recover`, to see what became of a later commit:

| Stopped at | Power cut, before | With the attempt | Killed, before | With the attempt |
|---|---|---|---|---|
| The first two | Kept | Kept | Kept | Kept |
| The install's last | Kept | Kept | Lost | Kept |
| The move's | Lost | Kept | Lost | **Lost** |

So the test below, which only cuts the power, no longer showed the fault. But the tester's script, which kills the real program, still lost all 50 commits in one run of three.
A process that is killed in its last sync has already written the record, so its disk is that of a `recover` that succeeded. A further record would only move that moment.

The attempt was not kept. It added a state in which the replica is on one history and the device on another for any length of time, and a repeated `recover` would finish an old recovery without a new survey.
Its first version lost the commits and then left the strand with no voter, since the device took its voters from the replica.

**Other cures.** These were weighed, and not built.

| Cure | Why not |
|---|---|
| Check the need again before finishing the move | Covers one of the two syncs, and only if the laptop starts within the voters' reach |
| Never finish it, and abandon the replica | That replica may be the best that is left, and the next `recover` would copy a worse one over it |
| Go back from a recovery that has no commit | The voters may be following it at that moment, and then neither history goes on. [Earlier changes](dead-recovery-wins.md) to that choice lost commits so |

**Test.** `TestARecoveryThatACrashCutShortCostsNoLaterCommit`, which is expected to fail.
