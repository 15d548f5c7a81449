# A device that lost the race for a link was told that it had been removed

A model found it, running the simulator (`review-c`). It failed once, outside the runtime that replays exactly, and not in 425 more runs of that seed. So the cause is from reading, and the test shows that it gives this answer.

**How it showed.** `Join` failed after 5 s with `removed`, on a device that nobody had removed.

**Cause.** A half-done join is resumed in the background, unless a caller is trying. One that came while the resumption was under way went unnoticed.
The resumption heard `invite_used` and marked the strand as removed, and the caller's next try stopped at that mark.

**Fix.** A resumption gives up only if no caller is trying. Otherwise the next one does.

**Cost.** None.

**Test.** `TestACallerWhoOverlapsAResumptionHearsOfTheLink`.
