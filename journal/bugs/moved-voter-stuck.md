# A moved only voter was stuck if its first run reached no relay

A model found this, in the part `operator`.

**How it showed.** The folder was stopped cleanly, moved, and started while the relay was down. After the next restart it answered `no_quorum` until `recover`.

**Cause.** Only the copy's first run knew the original's id and count, by which the relay's mark is judged.

**Fix.** Both are saved as the run begins.

**Cost.** One unsynced write at each start.

**Test.** `TestAMovedOnlyVoterGoesOnOnceItReachesItsRelays`.
