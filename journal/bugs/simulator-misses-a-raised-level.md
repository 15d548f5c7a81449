# The simulator's test said that a raised strand had not been raised

A model found this in a run of the race detector. The fault was the test's.

**How it showed.** `TestUpgrades` failed at its second seed in 13 of 48 runs under the race detector, and in 17 of 48 at 371bc261. Without it, the seed plays one way, and passed.

**Cause.** It looked for the level in voters' answers to probes. In some draws the only other device was removed at the start, and a removed device isn't told the level.

**Fix.** It reads a storage device's roster once the faults have ended. Sixty runs passed.

**Cost.** None.

**Test.** `TestUpgrades`.
