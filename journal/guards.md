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

## Over HTTP

**The first remedy is unsound there.** The retry is a new `BEGIN`, and nothing shows that it belongs to the call that conflicted, so its decline needs its own read index.
The p99 was two round trips: 222 to 228 ms, and 404 to 473 on mobile.

We took that for the whole difference. It was not. Real nodes on the virtual clock, driven as a libSQL client drives them, sorted 10,000 to 16,000 payments by what their guards said:

| Share of all payments over 125 ms | `Update` | Stepwise | And waiting for the flip | And an unpaced feed (`c1ddbb5`) | And steady guards start at once (`34ab220`) |
|---|---|---|---|---|---|
| Waited for the device's last commit | 0 | 2.9% | 0 | 0 | 0 |
| Yes, then no | 0 | 1.1% | 0.1% | under 0.1% | under 0.1% |
| No, then yes | 0.6% | 0.6% | 0.6% | 0.5% | 0.5% |
| Waited for a flip, but a credit came | | | 0.3% | 0.3% | 0.3% |
| All | 0.65%, and 0.49% unpaced | 4.66% | 1.03% | 0.90% | 0.86% |

1. **Don't say yes in the first place.** The device knows its own payments in flight. It rehearses them on its snapshot, and if they would flip the transaction's first query, `BEGIN` waits for them.
   The read index is asked for at that moment, which is after the transaction began, so the decline that follows may use it. Only a committed state is shown, and a wrong forecast costs time alone.
   `Update` doesn't do this: a third of those payments are rescued by a credit, and sending them blind costs it nothing.
2. **`BEGIN IMMEDIATE` waited for the device's last commit**, which comes 30 ms after its verdict from a follower. The first cure moved any device that waited to the leader's feed, with no pacing.
   That was enough on broadband. On mobile 2.4% of payments were still late for it: at 1% loss the feed is near what the link carries, and one wait in ten was over 80 ms. Pacing it again did not help.
   So the same rehearsal now lets a transaction start at once if the device's commits leave its guard alone.
3. **Not for everyone.** Its later statements may need that commit, and a program that makes one transaction after another may have no retry loop. So only an application whose writes overlap starts early, and only until that has cost one conflict.

What is left is the credit in flight, which now catches the payments that wait as well as those that decline. The margin is 0.14% of payments on a machine that never stalls.
In the lab, three runs gave 120, 120 and 131 ms, and 315, 322 and 350 on mobile. Go's p99 did not improve, though the simulation said that it would: 124, 124 and 133, against 119 and 120 on an earlier day. We don't know why.

## At 4,000 a second

Only 96% were answered. Flips come in bursts, 11 in 16 made a device contended, and in a chain its declines were judged at the head, where some credit had nearly always arrived.
Counting the declines that followed as successes didn't stop that (97 to 98%). Now a changed 0 or 1 doesn't count as contention at all (99.5 and 99.95%).

Later runs answered either 99.4 to 99.9% or about 97%. Every miss belonged to an account at its limit, whose feed was seconds behind. We blamed the fourth remedy, which moves six devices to the leader.
But a dump of each voter's subscribers showed about 28 of 41 on the leader before any had conflicted. Devices ranked voters by `maphash` of the two ids, and its AES version hashes the halves of a 64-byte key apart and XORs them.
With 30,000 random devices, three voters came first 7,507, 7,530 and 14,963 times. Whether the leader was the unlucky one was decided anew in each run.

The rank is now `xxh3`, and a device leaves the leader for 30 s if three entries in a row come 250 ms late (`0660aad`). `Update` also waits 100 ms for the device's own commits, not 500 at every attempt (`0826de0`).
Three runs on 32 cores then answered every payment, with a p99 of 200 to 249 ms. The old code was not run on so many. On six busy cores it is still 98.3 to 99.1%, since there every replica lags.

## Weighed and not built

- **Sending both outcomes.** `Update` would call its function a second time with the other answer, and the leader would commit whichever held. But applications take
  their results from variables that the last call set, and that might be the call that lost. A third call can't mend that, since ids and times differ in each. It would also show a state that never existed.
- **Showing every transaction its device's pending payments.** It cures the first direction no sooner than waiting for them does, and would make provisional reads usual.
- **Refusing a flipped guard at once**, without the quorum, and a read index in 60 ms for the retry. Those payments would take 120 ms plus every overhead, which is no margin.
- **A follower that commits by itself.** With three voters it can, once it and the leader have synced, and its feed would be 20 ms ahead of the leader's rather than behind. That would halve the late flips.
  But a fresh read could then show more than a later read index covers, so every fresh read would need a new rule.
- **The direct acknowledgement below, for retries only.** Read indexes would have to cover just those few entries. It is the likeliest way to a real margin, and needs followers to vouch to devices.
- **A follower acknowledges straight to the device**, for a floor of 80 ms. Fresh reads must then cover every proposed entry, which widens the 60 ms above to 100.
  By our estimate more declines would flip than the 20 ms would save. It would help batches, which meet their target without it.
- **The device collects the read index from a majority itself**, in 60 ms. It would not have the leader's record of its peers' disks, so one that was rolled back could vouch for a deposed leader.
- **Sending a commit by two paths.** On mobile, batches have a p99 of about 270 ms, under their 340, and what guarded payments miss by is flips.

Skipping the device's sync before `Update` runs was tried. The host's stalls hid any gain in two pairs of runs, and it was dropped.

## Where the slowest wait

A trace of `hammer --fee --shape guarded` on 32 quiet cores gave these medians, in ms.

| | Read index | Feed | Sync and begin | Commit | Whole | p99 |
|---|--:|--:|--:|--:|--:|--:|
| Go | | | 0.7 | 107.2 | 108.3 | 116.5 |
| The default URL | 62.4 | 0 | 0.8 | 108.5 | 174.1 | 185.2 |

Of the commit's 7 ms over its floor, 2 to 3 are the wait for the batch to be cut and 2 to 3 the quorum's hand-offs. Through Go, 22 of 4,758 payments took over 120 ms, and all of them had a guard that flipped, nearly always from no to yes.
The sync before showing is too small to be worth a weaker promise. So both targets hold if under 0.5% of payments meet a stall of the machine.
That is a thin margin. The same runs gave 134 and 218 ms just after a build, with its files still to be written back, and more when the host withheld processor time or another run shared the disk.

On the mobile profile, with [echoes](lossy-links.md), the default URL had a p99 of 425 ms in one such run. Nearly all of its tail is a lost packet of the feed, which holds a tenth of payments up by 60 to 125 ms.

No three seeds met the broadband targets. At `f649b52`, with seeds 1511 to 1513, Go's p99 was 151, 165 and 151 ms, and the default URL's 368, 232 and 183. The host withheld 5 to 25 s of processor time in five of those runs.
The third Go run lost only 0.6 s, and we don't know why it missed: the virtual clock still gave 110 ms. Side by side on a quieter host the two gave 143 to 172 and 210 to 274.
On the mobile profile Go had 281, 283 and 298 ms, on 8 cores at `4274e74` with seeds 1521 to 1523. The default URL had 460 in one run that lost 55 s.
