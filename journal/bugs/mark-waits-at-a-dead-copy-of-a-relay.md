# An only voter's mark waited at a dead copy of its relay

A model found this in a run of the race detector.

**How it showed.** `TestAStrandStaysWholeWhileTwoCopiesOfItsRelayRun` failed in 58 of 200 runs under the race detector, and in none of 100 at 371bc261. A commit took over a second.

**Cause.** While one copy of the relay restarted, its address led to the other. A filing for that address was on its way when the other copy died, and no later mark could go to the address until that had timed out. The guarded put's extra round trip had moved the filing onto that moment.

**Fix.** A filing is abandoned once its address leads to another connection and something is due there. The unchanged test then passed 100 runs of 100.

**Cost.** The abandoned records are sent again.

**Test.** That test.
