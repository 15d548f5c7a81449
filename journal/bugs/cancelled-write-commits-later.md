# A payment that was cancelled before it had run was made all the same

A model found this, in the part `phones`.

**How it showed.** A queued payment waited at the leader behind slow writes. It was cancelled, a fresh read showed that it hadn't committed, and 12 s later it did.

**Cause.** The cancellation was a job of its own, at the back of the line in which the write waited.

**Fix.** As it arrives it marks the waiting write, which is then rejected in its turn. Moving it ahead instead would break the order in which queued writes get their verdicts.

**Cost.** None.

**Test.** `TestACancellationOvertakesAWriteThatWaitsAtTheLeader`.
