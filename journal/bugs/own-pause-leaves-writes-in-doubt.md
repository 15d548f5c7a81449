# A node that had been paused left its writes in doubt

A model found this, in the part `voter-fixes`.

**How it showed.** A busy only voter was stopped for 7 s. Five of its six writers then got `unknown_outcome`, a moment before their verdicts came.

**Cause.** The courier took its own standstill for the leader's silence. It always had, but since an only voter's writes wait for a relay, nearly all are in flight at any moment.

**Fix.** If it is called over 2 s late, whatever it has sent gets a whole search from then. On real processes, pauses of 3, 7 and 20 s gave no error.

**Cost.** If the leader has gone meanwhile, the error comes up to 4 s after the pause ends, and not at once.

**Test.** The courier's transcript `paused.txt`.
