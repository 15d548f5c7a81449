# Guards that flip

**The problem.** A guarded payment asks `balance >= ?` and then pays or declines. Its p99 was 333 ms on broadband and 893 on mobile, against 114 and about 260
for a batch. Six of the forty accounts live at their limit and make 15% of the payments, and there were 0.04 to 0.06 aborts a commit. Any cause that adds
a round trip to 1% of payments sets the p99.

## Why they flip

A snapshot is about 125 ms older than the leader's head when the transaction gets there: the quorum's round trip, the feed from a follower, and the way back.
In that time such an account makes 1.2 payments and receives about one. The two directions differ.

| | Cause | What it cost |
|---|---|---|
| Yes, then no | The device's own payment in flight | The conflict, and then a second round trip to validate the decline |
| No, then yes | A credit in flight | A round trip to learn that the decline was wrong, and another to pay |

## What was done (`350f552`)

1. **A conflict is a fresh read.** Its entry was committed after `Update` was called, and the retry starts from there. So a retry that declines needs no validation.
2. **A decline need not stand at the head of the order.** It writes nothing, so any state that a fresh read could return will do, and the first of those is a
   quorum's round trip older. The device asks for a read index and replays the record on its own replica. The leader runs no SQL and logs nothing for it.
3. **The device replays at each new state while it waits.** If the credit arrives in the first 3/5 of the usual round trip, it was committed before the leader
   was asked, and the payment starts again at once.
4. **A device that has conflicted follows the leader**, 20 ms ahead of the other voters. Others stay spread, or the leader would send three times as much.
5. **`Update` doesn't wait for the device's own commits** until it has conflicted once. At ten payments a second, about a quarter would wait up to 25 ms for nothing.
   `Begin` always waits, since its caller may have no retry loop. That one wait replaced two mechanisms.

The next run gave 135 ms and 296. Here is a run of 4,800 payments with the fee, in which the host didn't stall and the p99 was 123 ms:

| | Share | Median wait | Share of all payments, over 125 ms |
|---|---|---|---|
| Paid at once | 95.7% | 108 ms | 0.15% |
| Declined at once | 2.4% | 104 ms | 0 |
| Yes, then no | 1.0% | 116 ms | 0.02% |
| No, then yes | 0.6% | 134 ms | 0.42% |
| Flipped more than once | 0.2% | 153 ms | 0.19% |

## What bounds it

A credit committed between the device's snapshot and the arrival of its question, at least 60 ms, may have been acknowledged before the payment began. Without
a bound on clocks or delays nobody can tell, so it must count. Flips of that kind left 0.6 to 0.8% of payments over 125 ms in three runs. The p99 therefore meets 125 ms only
if under 0.3% are late for any other reason, and one stall of the disk in a run is enough to spoil that.

**Over HTTP the first remedy is unsound.** The retry is a new `BEGIN`, and nothing shows that it belongs to the call that conflicted, so its decline needs its own read index.
That put 0.65% of payments at 229 ms, and flips of both kinds put 1.7% over 125 ms. Above 1%, the p99 is two round trips: 200 ms on broadband and 340 on mobile before any loss.
A batch with `require()` has neither wait.

## At 4,000 a second

Only 96% were answered. Flips come in bursts, 11 in 16 made a device contended, and in a chain its declines were judged at the head, where some credit had nearly always arrived.
Counting the declines that followed as successes didn't stop that (97 to 98%). Now a changed 0 or 1 doesn't count as contention at all (99.5 and 99.95%).

Four later runs, on a busier host and a later commit, answered 97.3 to 98.8%. A trace of one showed no chain. Every miss belonged to an account at its limit, whose payments took
about 500 ms longer than others, which is the longest wait for a device's own commits. So the feed from the leader was behind. The likely cause is the fourth remedy above: each subscriber takes 1 MB/s,
and the lab's 8 cores are nearly full. A device should leave the leader's feed when that lags. That is not built.

## Weighed and not built

- **Sending both outcomes.** `Update` would call its function a second time with the other answer, and the leader would commit whichever held. But applications take
  their results from variables that the last call set, and that might be the call that lost. A third call can't mend that, since ids and times differ in each. It would also show a state that never existed.
- **Showing every transaction its device's pending payments.** It would cure the first direction over HTTP too, but make provisional reads usual rather than rare.
- **A follower acknowledges straight to the device**, for a floor of 80 ms. Fresh reads must then cover every proposed entry, which widens the 60 ms above to 100.
  By our estimate more declines would flip than the 20 ms would save. It would help batches, which meet their target without it.
- **The device collects the read index from a majority itself**, in 60 ms. It would not have the leader's record of its peers' disks, so one that was rolled back could vouch for a deposed leader.
- **Sending a commit by two paths.** On mobile, batches have a p99 of about 270 ms, under their 340, and what guarded payments miss by is flips.

Skipping the device's sync before `Update` runs was tried. The host's stalls hid any gain in two pairs of runs, and it was dropped.
