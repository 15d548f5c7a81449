# A dead voter's record ended every lookup

A model found this, in the part `network`.

**How it showed.** A phone woke to a strand whose voter had died. Its first two relays still held that voter's record, and only the third had the new voters'. It never found them.

**Cause.** A lookup stops at the first relays that have any record, and always began with the same two.

**Fix.** From the second lookup on, while the voters are still missing, one more relay is asked each time, in turn. See [widening-searches.md](../widening-searches.md).

**Cost.** One more request for each lookup of a strand that stays lost.

**Test.** `TestLookUpsThatFindOnlyADeadVoterGoOnToEveryRelay` in `discovery`.
