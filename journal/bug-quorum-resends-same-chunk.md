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

**Still open.** That one run took 1.06 s and left no trace. The 3,200 traced runs after it took at most 0.8 s. The test is unchanged.

**Cost.** After a fellow voter's pause, a voter may resend early and ask for prompt acknowledgements for four round trips, though nothing was lost.

**Tests.** `TestAQuorumsBurstsOfResendsStartWithDifferentChunks` and `TestAQuorumPressesOnAfterALateAndPartialAcknowledgement`.
