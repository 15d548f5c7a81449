# Voters gathered at one relay, and stayed

**How it showed.** `TestThinRelaysRecoverOnceAPeakHasPassed` failed once in CI: 17% paid within a second at the peak, and none 25 s after it. It usually gave 50% and 100%.

**Making it common.** We guessed that the voters' random keys had put all three pairs on one relay, which happens once in 36 runs. A throwaway switch gave every pair the same first choice, and counters printed each relay's bytes by class for each virtual second.
Three runs of ten then recovered late or never. The guess was half right. The pairs soon spread out in every run, and in the bad ones they *came back together*.

**Cause.** A device judges a relay by its pings, which wait in the class of requests.

1. A relay that voters have filled refuses nearly every visitor, so that class is empty there, and its pings are the quickest of all.
2. So every other relay is outdone by it, and the other pairs move there too.
3. The voters need 112 kB a second at the usual load, and it gives them 105. Their frames wait 700 ms, and they resend up to 164 kB a second, by rules that were meant for a link that they share with a flood.
4. Late payments probe four times as often, which fills the other five relays. So none of those ever looks better.

**Fix.** The relay says when a voter's frame has waited 75 ms for its cap. That is a *jam*. It scars the leg, so that the relay outdoes no other, and the pair times another relay and moves. Voters' probes now travel in their own class.
While they are jammed, voters back off as any session does, since they queue only behind each other.

Each figure is one run on the virtual clock, with the same first choice for every pair.

| Share paid within a second | At the peak | In the next 3 s | 9 to 12 s after |
|---|---|---|---|
| Before, with a peak of 15 s | 0.48, 0.28, 0.54, 0.54, 0.35, 0.35 | 0.90, **0.00**, 0.99, 0.96, 0.45, **0.02** | 1, **0**, 1, 1, 1, 0.90 |
| Voters leave a jam | 0.48, 0.36, 0.38, 0.49, 0.50, 0.50 | 0.92, 0.74, 0.80, 0.78, 0.94, 0.97 | All 1 |
| And back off in one, and [the long unanswered yield](../admission.md#a-stall) | 0.50, 0.51, 0.47, 0.53, 0.47, 0.46 | 0.96, 0.99, 0.91, 0.99, 0.98, 0.95 | All 1 |
| That, but voters may not move, with a peak of 8 s | 0.54, 0.02, 0.03 | 0.97, 0.00, 0.00 | 1, 0, 0 |

At first a jammed relay was shunned for 5 s. But as a peak begins, voters move about and jam each relay in passing, and one run in nine then had them all at one relay for 4 s while the others stood empty.

| With the same first choice | Share at the peak |
|---|---|
| Shunned for 5 s | 0.29 to 0.53 in nine runs |
| And storage's pings wait in the voters' class | 0.16 to 0.53 in six |
| **Shunned for 1 s** | 0.50 to 0.53 in six |
| And storage's pings wait in the voters' class | 0.48 to 0.54 in six, with a slower recovery |

We thought of finding the queue by the session's own round trip, which needs no new frame. But a slow peer lengthens that too, and the relay's word changes nothing where there is no cap.

**What was open,** and [has since been mended](../full-links.md#voters-with-one-thin-relay). The last row. Backing off cut the resends to about a tenth of the link, but hosts still admit, through other relays, more than their own can carry. That takes voters who can use fewer relays than their visitors can.
Counting a jam in a host's pace would end it, but then anyone who supplies one strand's relay and fellow could [press a whole host](../admission.md#what-a-second-reader-broke).

**Tests.** `TestVotersLeaveARelayAtWhichTheirFramesQueue`, and the test above.
