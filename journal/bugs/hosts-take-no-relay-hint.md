# The manual's cure for a dead relay did nothing on hosts

A model found this, in the part `operator`.

**How it showed.** A strand's only relay died, and its hosts still reached each other by a relay of their own. `relays add` on each was `forbidden`, and the admin never found them.

**Cause.** Only a call that found no majority left [a hint](relay-mend-needs-every-voter.md). And a hint was used only once the voters had been missed, which these never were.

**Fix.** A voter takes the hint after `forbidden` too, and any device uses it at once. It is dropped, as before, when a listed relay works and a leader answers.

**Cost.** None. A voter that restarts before the admin has come, and finds its majority at once, needs the command again.

**Test.** `TestStorageThatStillHasAMajorityMeetsItsAdminAtANewRelay`.
