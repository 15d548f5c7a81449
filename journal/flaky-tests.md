# Tests that failed now and then

**Decision:** trace each rare failure to its cause. No test is retried, and none gets a chosen seed.

## The problem

Two runs of CI each failed on one test of about 2,300. A virtual clock doesn't make a test repeat, since scheduling, the order of maps and random keys still vary.

## A census

Each test ran in a process of its own, over and over, eleven at a time on eight cores. Cheap tests, new ones and those with thresholds ran most.
Of 88,743 runs, nearly all at dd397dd8, one failed: `TestALinkMadeWithNoRelayInReachOutlastsTheFoundersRestart`, in 1 run of 43. c4595fe2 changed that test.

That shows less than it seems to. The median test ran 32 times, and the slowest fewer than 8. So the census missed the lossy relay's failure below, which took 320 runs of its own to show twice.
It left out the race detector, the namespaces and `strandlab sim`.

## A lossy relay moved the lead

`TestALossyRelaySoonCostsPaymentsNothing` failed 2 runs of 320. A leader's [losses count](slow-leaders.md) only if they have lasted 1.5 s, and routes leave a lossy relay sooner.
But that time ran from the first loss to the last. In both traces one stray loss, on a link that dropped nothing, came about 2 s before or after the burst. An overtaken packet counts as lost until it arrives.

The span now leaves out an eighth of the losses at each end. None of 320 runs failed, which chance alone would give about one time in seven. The better evidence is `TestAStrayLossDoesNotMakeABurstLasting`, whose three cases all moved the lead before.
Steady losses must now last about 2 s. A leader that loses 4% was still left exactly once, and in time, in 96 runs of 96.

**A second cause is open.** In 1 run of another 404, a follower's pings to the leader went through the lossy relay, and took 104 ms against 60. That moved the lead with no comparison of losses, so the test could still fail. [The lead now waits for routes](full-links.md#smaller-faults).

A later search, just after a54737ec, saw no failure in 573 runs. Nor did the lead move in 200 shorter ones, or in 521 more that were picked for having the leader's circuits, and not the followers' own, at the lossy relay. The near misses show the cause.

- **It is a race.** A circuit leaves the relay 0.6 to 1.2 s after the loss begins. Until then most pings to the leader need a resend, and twelve slow rounds, which take 1.2 s at the least, move the lead. Of the 200 runs, 11 had five such rounds, three had six and one had seven.
- **The worst run had eight.** Its circuit left the lossy relay, went back, and only left for good after 1.8 s. Why it went back was not traced.
- **The follower knows better.** In that run its own leg to the relay was ailing during 11 of the last 13 pings, and no slow leader can cause that.

So the rule to try is that a ping is not held against the leader in the first seconds that the sender's own leg ails. It was not built: there was no failing run to prove it on, and it needs `strandlab gray` at full size to show that no slow leader is left later.

## A pinned seed

`TestFreshPaymentsInABusyStrandDoNotWaitForAFollowersFeed` had been given a seed after it failed. With random payments, its p99 passed the limit of 185 ms in 8 runs of 36.
In those runs every measured payment over the limit was by the one member that lives at its credit limit. A few had conflicted. The rest fit the wait in `foresight.go`, where a guard waits on purpose for its device's payments in flight. That part is from reading.

Raising the credit in the table changed nothing (129 failures of 400), since the guard takes its limit from the lab.

The seed is gone, and the load and the 185 ms are the same. The p99 is now that of the other seven members, and the member at its limit is judged by its median. **This test no longer bounds that member's tail,** which reached 343 ms.
In 414 random draws the p99 was 174 to 178 ms. Without `PreferLeader`, which is what the test guards, it is 193 ms and the test fails.

## A crowd that was too small

`TestSessionsNeitherReturnToAFitfulRelayNorGatherAtTheNearest` failed once, because all 11 displaced sessions went to the nearest relay. In 160 runs with a trace, a little over half did, and never all.
So a sound product fails it in about one run of 500. It now has 120 phones in place of 40, and fails if over nine tenths go there. It then passed 96 runs of 96.
An even spread would send a third there. We didn't trace why it is more.

## A port that was given away

The test of a link made with no relay stopped its relay for a second, and the system gave that port to another socket. It now takes a port below the range that the system hands out.

## A read as a host deletes its copy

In one run of `strandlab faults --only evict`, on a machine with a load of over 40, a stale read began 10 ms after its host's removal had committed. It got `catching_up` half a second later, as the host deleted the strand.
The checker allows `removed` or `not_found` there. Nothing was lost.

That half second is a stale read's wait for its device's own commit. The strand closed meanwhile, and a closed replica has nothing to show, just like one that is being copied.
The read now says that the strand has closed, as it would have had it begun later. `TestAStaleReadThatItsStrandsClosingOvertakesSaysSo` failed before. The checker is the same.

## A wait that equalled the pace

`TestTheFeedGoesAtThePaceOfItsUse` failed 2 runs of 201. It gave an unread replica 3 s to get the last commit, and at its rate [editions](../internal/replication/feed/editions.go) are exactly 3 s apart, which left no time for the journey.
In 2,000 runs the commit took 3.03 s 43 times and 3.08 s twice, and never longer. So nothing stalls. Our first guess, to add one round trip, still failed 1 run of 500.
The test now waits for the pace and one slot, 3.6 s, which is the source's own bound. Its counts of messages are the same.

## Deadlines that a loaded machine never met

`TestNoPaymentIsLostOrDoubledWhilePhonesAndVotersAreKilled` demands that each phone has a direct payment acknowledged, or its check of those would be empty. Their deadlines are 3 to 19 ms, on the real clock.
Under the race detector at a load of 60, the phones had 3, 0, 3 and 3. Nothing was lost or doubled.

The 25 kills, their seed, the deadlines and every check are the same. Each phone then pays with no deadline, while the voters still fail, and is killed once more as soon as that is acknowledged.
We first tried more kills with doubling deadlines. On a third of a core that failed 6 runs of 6, since a life of under 400 ms was itself too short.

## The wallet's memory

The browser's budget of 200 MB failed once in CI, and the reason was lost. A passing run had shown 197, and the next three here gave 202, 202 and 201. The program had grown from 17.4 to 18.5 MB since a54737ec, which took 182.

A trace of the process's memory had two peaks. One, of 150 MB, is the program's compilation. The higher came a second later and only on a first visit, when the service worker kept the release: a request with `integrity` holds its whole body, several times over.

| The service worker | Peak of a first visit, MB |
|---|---|
| Fetches with `integrity` | 201 to 202, three runs |
| Checks nothing, to find the floor | 152 |
| Hashes pieces as they pass through a `TransformStream` | 198. We guess that the chunks and their copies wait for the collector |
| **Takes a `Blob`, and hashes slices of it** | 153 to 155, three runs |

For that moment Chromium keeps the blob's 18 MB in its main process, which the budget doesn't count. No test had covered the check, and `web/test/release.test.ts` now does.
The download is 4.3 MB of 5, and varies by 0.3% from run to run.

## A leader on 30 kB a second

`TestALeaderWithASlowLinkSoonCostsPaymentsNothing/30_kB_a_second` failed about 1 run in 100. We guessed that the load's own noise passed for a surge, which excuses a slow leader. No trace showed that.
To see near misses, a copy of the test printed each round and probe, and failed on a p99 of 400 ms from 3 s. From the second row on it failed on 200 ms from 2.7 s. The real one allows a second. The traces had three causes.

| Build | Near misses | What they showed |
|---|---|---|
| As it was | 3 of 220 | A follower challenged only when an append came, and none came for over a second. So the lead moved at 2.8 s, and a phone was still refusing payments |
| A busy strand's follower also challenges on its timer | 3 of 213 | The lead had moved by 1.8 s, but one phone asked nobody for up to 2 s more. Late verdicts kept trickling in, and its smoothed delay to the old leader was still under the 450 ms at which it polls |
| And a phone polls while verdicts only trickle in | 2 of 211 | Only one follower had any rounds, so nobody backed it. The other had spent its one round for dried-up work in a lull, just before the fault |
| And those rounds go on for a second, at doubling gaps | 0 of 307 | |

None in 307 is weak evidence alone, so the second and third fixes have tests of their own: the last story of the courier's `slow_link.txt`, and `TestALeaderThatSlowsDuringALullIsFoundOut`. The first has none.
They cost a busy strand that falls idle up to three more rounds, and a device with late verdicts a round of probes each 1.5 s, which is less than a silent leader costs it. `strandlab gray` was not run at full size.

## A probe that came before the seat was taken

`TestAnOrdinaryRestartNeedsOnlyAMajorityAndTheRelaysWord/one_relay_has_the_marks` failed 6 runs of 1,000. The voters wait 2 s for their relays, and until then forgot who had probed them, so the winner of the election told nobody.
A device doesn't repeat an answered probe for 1.5 s, which in a quarter of the runs left the read under half a second of its four. Voters now keep those probes too. None of 1,200 runs failed, and the slowest ended 1.3 s sooner.

## An offer whose answers went stale

`TestAQueuedWriteWaitsForAnAbsentVoterThatCanLeadIt` failed once in about 25 runs. A leader that lacks the memory for a write offers the lead to a voter that has spoken in the last second, and otherwise calls the voters for its next try.
But that try was the outbox's, whose pauses had grown past a second. So the lead moved only if something else happened to wake the strand, which took 48 s there. The leader now tries for 3 s.
With an absence of 20 s the test failed 1 run of 3 before, and none of 30 after.

## A hand-over that failed after it had been done

`TestADrainNamesAGuestWhoseHistoryWasGivenUp` failed as `SetPool` followed a recovery: "the host did not answer". Three hosts were running, so we suspected the mesh. A trace of the offers showed that only the two dead ones were silent.
The admin's device goes by the table that it read at the start, a minute earlier. That still had the dead hosts as well. It left out the two spare ones, probably as slow, since their last reports had waited for the pool's election; we did not print their lag.
While the device spent 12 s on the dead hosts, the surviving host gave the strand both spare ones. The device then reported that it lacked hosts. A move noticed another's work only when an invitation was refused, and here none had been made.

Now a move whose offers have all failed reads the guest again, and fails only if that still needs a host. Before, 1 run of 287 failed. After, none of 2,100 did, and 3 of them took the new path.
`TestUnansweredOffersFailAHandOverOnlyIfTheStrandStillLacksHosts` forces the order, and failed 10 runs of 10 before. Reading the table again would also save the 12 s, and has not been tried.

## A mutex that stopped the virtual clock

`TestWhatARestartFoundOutlastsTheKernelsCache` hung once on a loaded machine. Pebble's `Close` holds its mutex while a failing sync is tried again, and the goroutine that Pebble starts for its tables' statistics had not yet run.
It then waited for that mutex, and a virtual clock doesn't advance past such a wait. On a real clock the sync gives up and both go on. The store's tests now let that goroutine finish as they open one. We have only that one dump of the stacks, and did not make it happen again.

## A second census, of margins

To see a rare failure in few runs, a throwaway rewriter wrapped each numeric comparison that guards a test's failure, and logged how near it came. Tests then ran in processes of their own, with 1, 4 or 8 threads, about twice as many as there were cores.
There were 79,000 runs, over three commits. The median test ran 13 times and the slowest once, so this finds a failure of one in a hundred only by luck. It left out the race detector, and nearly all of `tests/relays`.

It found two of the failures above, the stale offer and the stopped clock. The margins found none: most of the close ones are bounds that a count or a timer can't pass. These remain.

| Test | What we saw |
|---|---|
| `TestSessionsNeitherReturnToAFitfulRelayNorGatherAtTheNearest` | The nearest relay gained 47 to 83% in 18 runs, against a limit of 90. [The cause](#why-the-nearest-relay-gains-two-thirds) is known, and not fixed |
| `TestADismissedWriteDoesNotVanishFromARead` | On one thread, beside other work, its four spinning readers often made it outlast its minute. They now pause there, and it takes about a second |
| `TestPaydayKeepsItsLightDevicesForAnotherRun` | It failed if `$TMPDIR` was over about 20 characters, since a socket's path then got too long. The test's name is now out of that path, and 50 pass |
| `TestALossyRelaySoonCostsPaymentsNothing` | Its [second cause](#a-lossy-relay-moved-the-lead) is still there |
| `TestSeeds` | 1,103 new seeds of `strandlab sim` broke no promise. The one failure of seed 23 is still not traced |

Each planted bug was caught within 60 seeds, of the 4,000 allowed. The steps `lab`, `pulse`, `faults`, `long_faults`, `upgrade`, `namespaces`, `known_issues`, `clients` and `demo` passed once or twice each on crowded cores, and `browser` four times.

## Why the nearest relay gains two thirds

A displaced session should go to the next relay in its device's own order, which is the nearest of the three for a third of them. Twelve runs, with 423 displaced phones, printed each one's order.

| The nearest relay's place among its rivals | Phones | Went there |
|---|---|---|
| First | 148 | 148 |
| Second | 140 | 117 |
| Third | 135 | 0 |

We guessed that a far relay lost for the time that it took to open. A trace of the rounds showed none that lost. The second round may leave 100 ms after the first, and then only its echo counts. A far relay's takes 120 ms, and the nearest's 60.
So whoever has the nearest first or second goes there, at most two thirds on average, and the order comes from random keys. With 28 to 45 phones displaced, over 90% is then about one run in 2,000 (computed as a binomial, not seen).
The limit of 90% was set as if the share were a little over half. The fix belongs in the product: a round should wait for as long as an echo could still win. That changes when sessions move, and has not been tried.

## What a second reader found

**The rounds that follow dried-up work could empty the reserve.** Each lull took up to four rounds from it, where it took one, and it gains one every 2 s. Unlike a mild doubt, they ignore the part that is kept for a severe one.
In the package's model, ten minutes of bursts were followed by a leader 400 ms slower, with two commits a second and devices waiting. Each row is five seeds.

| Bursts | Rounds in reserve, before and now | Seconds until the lead moves, before and now |
|---|---|---|
| 400 a second for 0.5 s, every 2 s | 127, 1 | 2, **24** |
| 1,000 a second for 0.1 s, every 2 s | 128, 1 | 1.5 to 2, **21.5 to 23.5** |
| 100 a second for 1 s, every 3 s | 128, 27 | 2, 2 |
| 400 a second for 0.5 s, every 5 s | 128, 62 | 2, 2 |

The fix is to take the further rounds only while over half of the reserve is left. Every row then takes 2 s again, which `TestBurstsOfWorkLeaveRoundsForALeaderThatSlows` guards.

**A stall as work ends can now cost an election.** A leader that stalls for up to 1 s shows no severe gain in 20 seeds. One of 1.5 s does in 7, and one of 2 s in all, much as before. But a follower now acts on that without an append, for as long as it watches the leader. No such election was run.

**What held,** by reading. A trickle of verdicts draws at most one probe for each voter in 1.5 s, and those count among a visit's 16 messages, so the bound on its packets stands. They also go to busy voters, and for queued writes.
A lone payment on a path of 700 ms sent the same probes as before. The further rounds, the challenges and `offerToMoreMemory` all end by themselves within seconds, so an idle strand stays silent.

## Tests on the real clock beside crowds

`TestAMajorityMovesToANewRelayWithoutRestarting` takes 18 s of its minute, and passed 84 times alone. With its whole package on two threads it took 29 to 63 s, and failed 2 runs of 8.
The three tests of crowds kept those threads busy. They have moved unchanged to `tests/crowds`, and so to a process of their own.
