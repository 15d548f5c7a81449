# A committed write was answered `unknown_outcome`

Found by a model, in the part `sim`.

**How it showed.** A write with no key was sent again to a new leader that had caught up by pages. That knew of the commit, and had no results for it.

**Cause.** Results ride in the voters' log, and a copy brings none of that.

**Fix.** Results of up to 64 bytes that have no rows, which is those of most writes, are kept with the outcome in its session.

Rows are not. The last outcome of a session stays for good, and so would what a `DELETE … RETURNING` had deleted. So a leader that finds no results holds the verdict, and asks all the voters, itself among them, to look through their whole logs. Of the majority that took the entry, one helped to elect it.

Two more ways were weighed, and neither was built:

- Store all results that have rows, as those over 256 KiB are stored. Every guarded batch has rows, so each payment would add and later delete a row on every replica, and a member who joined within a minute would get what was deleted.
- Keep small rows with the outcome, sealed with the incarnation, which the strand stores only as a hash. That keeps them from later members, but adds bytes that don't compress to every batch, and leaves larger results as they are.

The device could have asked the voters itself. But each would then have to work out whether the position is that device's, or any member could read rows that were deleted before it joined. The leader knows that already.

A log can hold a batch that every replica skipped, whose positions went to other transactions. The search goes back along the checksums, and so passes over those. The leader's look at its last 4,096 entries didn't, and now shares that code. This was found by reading.

**What is left.** Results are gone once every voter in reach has trimmed or skipped the entry, or if only voters of an earlier release have it. The answer is then `unknown_outcome`, whose message says that it committed.

**Cost.** About 9 more bytes in a batch for each direct write. A new call, which an earlier release answers with a refusal. A verdict whose results nobody has comes up to 3 s later.

**Tests.** `TestCountsSurviveALeaderThatHasNoLogOfThem`. `TestRowsSurviveALeaderThatHasNoLogOfThem`, `TestRowsSurviveInALogThatIsFarBack` and `TestTheResultsOfASkippedBatchAreNobodys`.
