# A fresh link expired when the strand moved to another only voter

A model found it in the record of `strandlab faults`, seed 44001 (`lab`).

**How it showed.** A link with an hour to live was refused as expired half a second after it was made. The server that should have joined didn't, so the strand had two voters. The test later emptied one of their disks, and the 1,443 other breaches of that run followed from the lost majority.

**Cause.** An only voter judges expiry by a steady clock that never goes back, so that setting the wall clock back revives no link. This server's wall clock had been 72 hours ahead for some seconds, minutes earlier, and its steady clock keeps such a lead for good. Links that it makes itself allow for the lead. This one had been timed by the admin's laptop, just before that handed the strand over.

**Fix.** An invitation records which only voter timed it. For one that others timed since this voter last began to vote, the steady clock gives way to the monotonic one and to the relays', which are asked whenever it is ahead of the wall clock.

**A wrong first try.** At first it gave way after a restart too. A second model (`late-host`) then had an expired link admitted, by setting back the clocks of the voter and its relay. Admitting is worse than refusing, so that was narrowed.

**Options passed over.** Trusting the relays for every link has the same flaw. Dropping the lead while no link is open misses a strand that always has one.

**Cost.** 32 bytes an open invitation, where earlier releases don't look.

**What is open.** After a restart, with no relay in reach, or for a link of an earlier release, the link is still refused, and for good once another invitation is made. The voter can't tell a clock that was corrected from one that was set back. A new link works.

**Tests.** `TestALinkOutlivesAMoveToAServerWhoseClockWasOnceAhead` and `TestALinkSurvivesAMoveToAnOnlyVoterWhoseClockWasOnceAhead` fail without the fix. `TestALinkOutlivesTheRestartOfAServerWhoseClockWasOnceAhead` is expected to fail.
