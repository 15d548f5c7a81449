# A committed write was answered `unknown_outcome`

Found by a model, in the part `sim`.

**How it showed.** A write with no key was sent again to a new leader that had caught up by pages. That knew of the commit, and had no results for it.

**Cause.** Results ride in the voters' log, and a copy brings none of that.

**Fix.** Results of up to 64 bytes that have no rows, which is those of most writes, are kept with the outcome in its session.

Rows are not. The last outcome of a session stays for good, and so would what a `DELETE … RETURNING` had deleted. A write with rows and no key can still get this answer, whose message says that it committed.

**Cost.** About 9 more bytes in a batch for each direct write.

**Tests.** `TestCountsSurviveALeaderThatHasNoLogOfThem`. `TestRowsDoNotYetSurviveALeaderThatHasNoLogOfThem` shows what is left.
