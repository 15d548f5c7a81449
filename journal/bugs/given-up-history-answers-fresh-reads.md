# A history that was given up answered fresh reads

A model found this, in the part `operator`.

**How it showed.** A newcomer to a recovery read a voucher as unspent, and not as stale, long after it had been spent in the chosen history.

**Cause.** Closing a history stopped only writes, and its hosts never leave it.

**Fix.** A fresh or remote read fails if its snapshot's roster is closed, and a transaction that only reads is not confirmed on one. Denying read indexes would have been one check, but a device needs one to learn of the closure, as does a voter to give an outline or a ruling.

**Cost.** Fresh reads on old voters fail as `no_quorum` for the moment between their closing and their following.

**Test.** `TestAHistoryThatWasGivenUpAnswersOnlyStaleReads`.
