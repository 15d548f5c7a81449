# A `recover` that a crash cut short takes effect when its device next starts

A model found it, testing the core (`core`), with slowed syncs. **It is open.**

**How it shows.** The admin's laptop dies in the last two syncs of `recover`, which fails with `unknown_outcome`. The voters return, and commit. When the laptop starts, they follow its recovery, and those commits end in `abandoned-*` files.

**Cause.** The recovery is on disk, and old voters follow any that an admin made and that runs. The same happens if the laptop dies just after a `recover` that succeeded.

**Why it is open.** These were weighed, and none was built.

| Cure | Why not |
|---|---|
| Check the need again before finishing the move | Covers one of the two syncs, and only if the laptop starts within the voters' reach |
| Never finish it, and abandon the replica | That replica may be the best that is left, and the next `recover` would copy a worse one over it |
| Go back from a recovery that has no commit | The voters may be following it at that moment, and then neither history goes on. [Earlier changes](bug-dead-recovery-wins.md) to that choice lost commits so |

**Test.** `TestARecoveryThatACrashCutShortCostsNoLaterCommit`, which is expected to fail.
