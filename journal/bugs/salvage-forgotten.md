# A start that failed after a salvage left no warning of it

A model found this by reading, and a test then showed it.

**How it showed.** A node salvaged its damaged records, and then couldn't open its socket. After the next start its strands gave no warning that queued writes might be gone.

**Cause.** Only memory knew of the salvage until later in the same start.

**Fix.** A note is saved in the batch of the salvaged records. Whichever start finds it dates it, in every membership at once.

**Cost.** None.

**Test.** `TestAStartThatFailsAfterASalvageDoesNotHideIt`.
