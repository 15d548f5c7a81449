# A voter that was demoted while cut off got no commit again

A model found it, testing the core (`core`).

**How it showed.** Back online, its live queries and stale reads stayed frozen while the strand went on.

**Cause.** The leader sends nothing to a seat that it has removed, and an idle voter has no timer. Only a subscriber's check made it ask whether it still votes.

**Fix.** Its own stale reads do so too, and a live query for as long as it is open, at most every 15 s. Having the others call it would not have outlasted their restarts.

**Cost.** An idle voter with a live query probes the others every 15 s. One that nobody reads or follows stays behind until someone does, so its first stale read is old.

**Test.** `TestAVoterThatIsDemotedWhileCutOffLearnsOfItIfItIsRead`.
