# An expired link admitted a device just after the voters had slept

A model found it by reading, and a test then showed it.

**How it showed.** The voters' machines slept for two days while a redemption travelled, and the day-old link was taken.

**Cause.** The monotonic clock stands still in a sleep. So what the other voters had said of the time before it still passed for fresh, and outvoted the leader's own clock.

**Fix.** Once a node's wall clock has leapt ahead, no reading that it got before then, or in the next 2 s, is fresh. Until one is, the strand goes by the earliest and latest of the clocks, as it does when too few answer.

**Cost.** For about 2 s after the leader's clock has jumped past a link's expiry, that link gets `overloaded`.

**Test.** `TestALinkExpiresWhileTheVotersSleep`.
