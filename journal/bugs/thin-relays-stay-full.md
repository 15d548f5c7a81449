# Thin relays stayed full after a peak had passed

A model found this, testing [Payday](../payday.md#the-collapse-at-the-relays-caps).

**How it showed.** After a peak of twice the usual load, 27% of payments were answered at the usual load, for as long as the run lasted.

**Cause.** A phone whose voter was silent for a second tried to reach it through a fellow voter. Such a packet crosses the relays twice, and the second time in the voters' class, which is served first and never turned away.
Once one had arrived that way, the session stayed there. So the crowd went round the relay's door, and filled the very links that commits need.

**Fix.** A device that a relay has told to wait asks no voter to forward for the next 10 s.

**Cost.** In a crowd, a member that shares no relay with the leader finds it later. A relay that goes on refusing counts as failed after eight times, and holds nothing up from then on.

**Test.** `TestThinRelaysRecoverOnceAPeakHasPassed` has real hosts, relays and light devices on the virtual clock. Half a minute after the peak, 96% to 100% of payments took under a second in four runs, against 7% and 43% without the fix.

A second test, which is now part of that one, was expected to fail. It showed what was left: 6 to 9 s after the peak, only 19% to 27% of payments took under a second in three runs.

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

## What is open

`strandlab payday --scale 0.01 --load 4 --cap-mbit 1` runs nearer the caps than that model. There the fix ends the outage within about 40 s, but not if the machine is starved as well.
These are single runs. Most had three to five times more work than cores, and their phones stalled for up to 1.4 s. The machine was calmer for the first row, and for those that end at 100%.
Each cell has the share answered, and the goodput a second of 100 offered.

| Build | 15 to 40 s after the peak | 40 to 65 s |
|---|---|---|
| Before, from 15 to 45 s | 27%; 2 | |
| **The fix** | 87%; 42 | 100%; 97 |
| The fix, starved | 52%; 17 | 69%; 29 |
| And hosts ask nobody to forward to a phone | 60%; 23 | 30%; 7 |
| That, and a phone keeps to a relay that has told it to wait | 84%; 42 | |
| That, with 3 and 4 below | 27%; 2 | 24%; 7 |
| All of 1 to 4 and 6 | 49%; 5 | 82%; 33 |
| All of 1 to 5, in two runs | 82%; 41 and 80%; 32 | 100%; 97 and 92 |
| All of 1 to 6 | 80%; 42 | 100%; 96 |
| All of 1 to 5, and voters never resend early | 68%; 22 | 99%; 84 |

1. Nobody asks a voter to forward to a phone, or while its own relay is slow but heard.
2. A phone that two relays have told to wait tries no third.
3. A phone that is told to wait sends only its ping, and holds its last three frames.
4. A relay drops a live frame that is the same as one which it holds for that pair.
5. A relay tells one connection to wait at most once in 0.1 s.
6. Voters resend after half a round trip only while the round trip is within 100 ms of the shortest.

Two more things seem to slow the recovery. Each phone makes nearly three connections. And in some runs voters lost packets at a full relay, and their early resends doubled their own traffic.
None of the six was kept, since on a calm machine they did no better than the fix alone. The last also fails `TestAQuorumPressesOnAfterALateAndPartialAcknowledgement`, where one late sample passes for a queue. Allowing for the round trip's variation may mend that.
