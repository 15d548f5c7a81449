# A committed write was answered `unknown_outcome`

Found by a model, in the part `sim`.

**How it showed.** A write with no key was sent again to a new leader that had caught up by pages. That knew of the commit, and had no results for it.

**Cause.** Results ride in the voters' log, and a copy brings none of that.

**Fix.** Results of up to 64 bytes that have no rows, which is those of most writes, are kept with the outcome in its session.

Rows are not. The last outcome of a session stays for good, and so would what a `DELETE … RETURNING` had deleted. A write with rows and no key can still get this answer, whose message says that it committed.

Two more ways were weighed, and neither was built:

- Store all results that have rows, as those over 256 KiB are stored. Every guarded batch has rows, so each payment would add and later delete a row on every replica, and a member who joined within a minute would get what was deleted.
- Keep small rows with the outcome, sealed with the incarnation, which the strand stores only as a hash. That keeps them from later members, but adds bytes that don't compress to every batch, and leaves larger results as they are.

The full fix is for such a leader to ask the other voters, whose logs have the results. That needs a new call.

**Cost.** About 9 more bytes in a batch for each direct write.

**Tests.** `TestCountsSurviveALeaderThatHasNoLogOfThem`. `TestRowsDoNotYetSurviveALeaderThatHasNoLogOfThem` shows what is left.
