# A remote transaction that had worked for over 5 s couldn't outlive its session

A model found this, in the part `phones`.

**How it showed.** After 150 queries of 0.1 s and a pause of 12 s, the next query gave `too_large`, though nothing had changed.

**Cause.** A voter's limits are for each step. A new session was sent the whole record as one.

**Fix.** If that passes a limit, the device replays the record in parts on one new session. A part has half as many statements as were too many, and is halved again if need be. Voters of earlier releases take such steps too.
A budget for each replayed statement would have let one call hold a voter for hours. Skipping the replay at an unchanged position would have helped neither a busy strand nor a transaction that writes.

**Cost.** The first try is wasted, for up to 5 s. A statement that really is too large runs twice if it is the first after a lost session.

**Test.** `TestARemoteTransactionThatHasWorkedLongOutlivesItsSession`, which also shows that the last part's row count is still checked.
