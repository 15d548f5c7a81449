# Working voters gave up their commits for a founder that could never vote

A model found it, testing the changes to seats and recovery (`late-seats`).

**How it showed.** An admin recovered, was backed up, and was lost. The old hosts returned and committed. When the backup was restored they abandoned those commits for its recovery, and nothing committed again.

**Cause.** Any answer about progress counted as a voter that runs, even from a restored copy of an only voter.

**Fix.** The answer says whether the sender's seat is in doubt, and such a voter doesn't count.

**Cost.** A new field, `in_doubt`. A voter of an earlier release doesn't send it, and still counts. So does one that has removed the asker, since it tells that nothing.

**Test.** `TestAStrandThatHasGoneOnIsNotAbandonedForAFounderThatCannotVote`.
