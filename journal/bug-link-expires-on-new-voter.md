# A fresh link expired when the strand moved to another only voter

A model found it in the record of `strandlab faults`, seed 44001 (`lab`).

**How it showed.** A link with an hour to live was refused as expired half a second after it was made. The server that should have joined didn't, so the strand had two voters. The test later emptied one of their disks, and the 1,443 other breaches of that run followed from the lost majority.

**Cause.** An only voter judges expiry by a steady clock that never goes back, so that setting the wall clock back revives no link. This server's wall clock had been 72 hours ahead for some seconds, minutes earlier, and its steady clock keeps such a lead for good. Links that it makes itself allow for the lead. This one had been timed by the admin's laptop, just before that handed the strand over.

**Fix.** An invitation records which only voter timed it. For one that others timed, the steady clock gives way to the relays' clocks, which are asked whenever it is ahead of the wall clock.

**Options passed over.** Trusting the relays for every link would revive a link when a voter and its relay share a machine and its clock is set back. Dropping the lead while no link is open misses a strand that always has one.

**Cost.** 32 bytes an open invitation, where earlier releases don't look. A link that others timed can now outlive its time if the only voter restarts while its own clock and its relays' are all slow, which the manual already allowed.

**What is left.** With no relay in reach, or for a link of an earlier release, the link is still refused. The voter can't tell a clock that was corrected from one that was set back, and a refusal is the safe side.

**Tests.** `TestALinkOutlivesAMoveToAServerWhoseClockWasOnceAhead` and `TestALinkSurvivesAMoveToAnOnlyVoterWhoseClockWasOnceAhead`. Both fail without the fix.
