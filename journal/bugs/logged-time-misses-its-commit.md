# `restore --at` the time that `log` printed for a commit undid that commit

A model found this, in the part `user`.

**How it showed.** The time of the last good payment, copied from `log`, restored the state before it.

**Cause.** `log` leaves out the milliseconds, and `--at` read them as 0.

**Fix.** A time that names a second means its end. The question before a restore now follows the lookup, and names the position.

**Cost.** A mistake in the same second as the last good commit needs a position, or a fraction.

**Test.** `TestTheTimeThatTheLogPrintsIncludesItsCommit`, and the script `history-questions`.
