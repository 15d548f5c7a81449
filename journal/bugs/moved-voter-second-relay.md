# A moved only voter never voted if one relay had missed its stop

A model found this, in the part `ops`.

**How it showed.** One of two relays was down at a clean stop. After a move of the folder, the strand had no quorum until `recover`.

**Cause.** The relay that answered first decided. Its older mark didn't say "stopped", so the original passed for a rival for good.

**Fix.** A mark that says "stopped" at the copy's own count overrides that, unless the run has met a mark that its disk doesn't descend from. The copy then goes back to the original's marks, which is what shuts the original out.

**Cost.** None. Both relays must answer within one run, if the one that missed the stop answers first.

**Test.** `TestTheOriginalsLastMarkOutweighsItsEarlierOnesInAnyOrder`.
