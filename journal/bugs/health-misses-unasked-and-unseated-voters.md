# `/health` missed voters that it had not asked, or that were between seats

A model found this, from reading.

**How it showed.** A fellow beyond the 512th counted as present until its turn. A strand whose emptied voter died between its old seat and its new one had two voters, both present, and was called sound.

**Cause.** No answer passed for a good one, and only the present council was counted.

**Fix.** A call also asks each fellow that has given no answer for ten minutes, and counts as absent those that 10 s don't reach. A strand is degraded while its last change of voters has unseated a storage device, and left an even number.

Cost: a call can take 10 s more on a node with thousands of absent fellows. A strand of three is fragile for the moment in which a voter changes seats.

**Test.** `TestNoFellowPassesForPresentUnasked`, `TestAStrandIsDegradedWhileAVoterIsBetweenTwoSeats`.
