# A recovery gave up its own seat

`TestSeeds/23` failed once in CI, and then in 3 runs of 400 on a busy machine: after a `recover` from a backup, the strand had no voter.

**Cause.** The backup was from before the device first voted, so it asked its relay for a mark only once the recovery had made it storage. The mark put the new seat in doubt. The steward had checked for doubt just before, and was waiting for the role lock. It then threw the seat away for a new one, which an only voter has nobody to grant.

**Fix.** A seat in doubt is given up only by a caller that has seen a majority work without it.

**A wrong first fix** asked the relays before recovering. It passed 800 runs, but its test passed without it too: the seat is already kept if the doubt comes at any other moment. It would have hidden one way into the race.

**Test.** Only that seed, which seldom meets the race. With pauses put into the three steps, it failed 10 runs of 300 before the fix, and none after.
