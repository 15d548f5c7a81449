# A voter that went back a release, and was upgraded again, never voted

A model found this, in the part `review-a`.

**How it showed.** An only voter ran the new release, then the last one twice, then the new one. It called its own disk old, and the strand needed `recover`.

**Cause.** A node forgets the runs that filed no mark, so that they don't push out the one that did. It knows that one by a field which the last release keeps and never updates. So it forgot the run that had left the mark.

**Fix.** A run is listed with its generation. One without is an earlier release's, and counts as having filed.

**Cost.** A few bytes for each run.

**Test.** `TestTheMarksOfAnEarlierVersionThatRanInBetweenAreOnesOwn`.
