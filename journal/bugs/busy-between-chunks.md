# A large write on a starved leader was given up as unanswered

A model found this, in the part `ci`.

**How it showed.** Once, under the race detector on a loaded machine, a write of 24 MB in a test's set-up got `unknown_outcome`: "the leader is there, but its answers don't arrive".

**Cause.** This is inferred, as it did not repeat. A device waits for as long as the leader says that it is busy, and asks every 4 s. The leader said so only if the write was held at that very moment, and not while its next chunk waited for a core.

**Fix.** The leader counts as busy for 2 s after a held job goes on.

**Cost.** Nothing.

**Test.** `TestALeaderIsBusyBetweenTheChunksOfAStagedWrite` in `sequencer` shows the gap.
