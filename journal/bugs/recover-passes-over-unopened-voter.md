# `recover` passed over a running host that couldn't open the strand

A model found this, in the part `hosts`.

**How it showed.** The last host's page file belonged to another user. `recover` neither waited nor asked for `--lost`, and dropped a confirmed payment that the host held.

**Cause.** A node gave the same answer for a strand that it couldn't open, or was just restarting, as for one that it didn't hold. The survey takes that for "has nothing".

**Fix.** To the survey alone, such a node answers as a busy one, which counts as silent. Other callers keep the old answer, on which they turn to another voter at once.

**Cost.** `recover` now waits for such a host, or needs `--lost`.

**Test.** `TestRecoverWaitsForAHostThatCannotOpenTheStrand`.
