# A voter of the fourth release lost the history before a leap, even once upgraded

A model found this, in the part `upgrade`.

**How it showed.** Two of three hosts were rebooted for their upgrade, so positions leapt while the third was old. It never again had what came before, and that was gone once the other two had been removed.

**Cause.** The old program takes a leap's record to start where it ends. It saved that state, which never was, as the start of a run, and every program then looked for a record that leads there.

**Fix.** An archive corrects such a start, and joins its runs again. A leader doesn't leap beside a voter that it knows to be older, and a reader doesn't ask such a voter once the leader is upgraded.

**Cost.** While a voter is old, a rollback of most voters at once can give positions out again, as in that release.

**Test.** `TestTheGapsThatAnOlderVoterLeftAtLeapsAreClosed` and `TestPositionsDoNotLeapBesideAnOlderVoter`.
