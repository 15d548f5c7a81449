# Thin relays stayed full after a peak had passed

A model found this, testing [Payday](../payday.md#the-collapse-at-the-relays-caps).

**How it showed.** After a peak of twice the usual load, 27% of payments were answered at the usual load, for as long as the run lasted.

**Cause.** A phone whose voter was silent for a second tried to reach it through a fellow voter. Such a packet crosses the relays twice, and the second time in the voters' class, which is served first and never turned away.
Once one had arrived that way, the session stayed there. So the crowd went round the relay's door, and filled the very links that commits need.

**Fix.** A device that a relay has told to wait asks no voter to forward for the next 10 s.

**Cost.** In a crowd, a member that shares no relay with the leader finds it later. A relay that goes on refusing counts as failed after eight times, and holds nothing up from then on.

**Test.** `TestThinRelaysRecoverOnceAPeakHasPassed` has real hosts, relays and light devices on the virtual clock. Half a minute after the peak, 96% to 100% of payments took under a second in four runs, against 7% and 43% without the fix.

## What was tried

Each row is one run of that model, with six relays and 60 payments a second. The figures are the share that was answered, and the share within a second.

| Change | 10 to 15 s after the peak | 20 to 25 s after |
|---|---|---|
| None | 47%; 4% | 75%; 8% |
| The relay's refusals count against its cap | 74%; 15% | 91%; 18% |
| A crowded relay paces newcomers | 60%; 0% | 68%; 0% |
| A phone that is told to wait tries no other relay | 92%; 56% | 100%; 98% |
| Nobody ever forwards | 99%; 56% | 100%; 100% |
| **A phone that was told to wait asks nobody to forward** | 98%; 41% | 100%; 99% |
| That, and the relay drops a repeat of a frame that it holds | 99%; 54% | 100%; 100% |
| That, and live frames wait 250 ms at most | 100%; 47% | 99%; 99% |

Pacing admits mostly phones that have waited, and give up before they have paid. Keeping a phone at its relay would also keep it at one that crawls.
