# A round trip from a stall put an election off for half a minute

A model found this, with `strandlab sim`.

**How it showed.** Messages between two followers had once been held for 7 s. Later the leader fell mute, and one request for a vote was lost. Neither follower stood again for as long as the check waited, though they answered each other within 10 ms.

**Cause.** The wait before standing is a multiple of the round trip, and was fixed when it began. Followers seldom talk to each other, so their estimate was still that of the stall. The election's own messages corrected it, too late. This was inferred from the trace and then reproduced in a test: any change to the code gives the seed another schedule, so its passing proves nothing.

**Fix.** A wait is scaled down once the estimate has fallen below half of what it went by. A cap on the estimate would have kept voters on a really slow link from ever finishing an election.

**Cost.** None.

**Test.** `TestARoundTripFromAStallDoesNotPutAnElectionOff`.
