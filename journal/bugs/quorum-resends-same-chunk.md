# Two servers were slow to get past a flooded relay

A model traced it from `TestHubsOvertakeACrowdOnASlowLeg`, which took over its second in 4 runs of 2,000.

**Cause.** A full queue takes only the start of each burst. Traces showed two faults that follow from that.

- Every burst of resends began with the oldest chunk, and several left before any acknowledgement. So much of what got through was the same chunk.
- In the slow runs that we read, the first acknowledgement covered only the first packets. None had been overtaken, so the flow didn't count as lossy. The late sample had raised its timeout to 130 ms, and it waited that three times.

**Fix.** Each of a quorum's bursts starts one chunk further on. A quorum's flow that has timed out twice, and still has packets in flight after an acknowledgement, counts as lossy.

| | Runs | Mean | Over 0.8 s | Over 1 s |
|---|--:|--:|--:|--:|
| Before | 2,000 | 540 ms, in 200 others | Not counted | 4 |
| The first change alone | 2,400 | 505 ms | At least 3 | At least 3 |
| Both | 5,600 | 494 ms, in 2,400 of them | 1 | 1 |

**A third cause.** That one run took 1.06 s. Traces of the slowest of 3,200 others showed up to 550 ms before the first acknowledgement. The pace went by the round trip from before the flood, so each burst left at one instant, and had one chance of finding room.
From its second timeout a quorum's flow now spreads its resends over part of the timeout. The test is unchanged.

| | Runs | Mean | From 0.65 s | From 0.75 s | Packets sent and acknowledgements |
|---|--:|--:|--:|--:|--:|
| Before | 3,225 | 491 ms | 58 | 6 | 218 |
| Spread | 6,200 | 441 ms | 19 | 0 | 168 |

What is left is the luck of the last chunks. Each further 50 ms is about four times rarer, which puts a whole second at under one run in a million.

**Cost.** After a fellow voter's pause, a voter may resend early and ask for prompt acknowledgements for four round trips, though nothing was lost. Resends after a second timeout take some 12 ms longer to leave, or two fifths of a round trip.

**Tests.** `TestAQuorumsBurstsOfResendsStartWithDifferentChunks`, `TestAQuorumPressesOnAfterALateAndPartialAcknowledgement` and `TestAQuorumSpreadsItsResendsBeforeItHasSeenALoss`.
