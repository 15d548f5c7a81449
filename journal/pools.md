# Pools: hosts that replace one another

**Decision:** a pool is a strand, whose hosts report to it by commits. Any of a guest's three hosts moves it, one stateless step at a time, and the guest's leader holds them to the rules.

## The problem

Only a strand's admin could replace a host, and that admin is a sleeping phone. The way round it was one device that was admin of every strand, and so could rewrite every ledger. It replaced a dead host at 9 strands a second.

## Who says that a host is dead

| Option | Verdict |
|---|---|
| Each guest's leader, as it does for elections | An idle strand has no timer, and its leader may be the dead host |
| Each host pings all the others | Not built. Hosts would differ, and each would need its own rules for partitions and flapping |
| **Hosts commit reports to the pool's strand** | One judgement, no new message, and the load comes with it. A pool with no majority commits nothing, so it can start no stampede |

Reports stamped with the time would make every host look dead after an outage of the pool itself. So the table has its own clock, which each report advances by at most the pause between reports.
Slow and dead are one measure: trouble grows while a host is silent or slow, and shrinks while it is well. A host's probation doubles with each failure, so four failures in a row refilled one only once.

Repairs stop while many hosts are in trouble. **We first let their trouble grow meanwhile.** When the first of three came back from a partition, the other two were no longer many, and were replaced on the spot. It now [stands still](bugs/hiccups-keep-a-dead-host.md).

The pool's own voters are five of its hosts, chosen as each report is applied. Had all hosts voted, the dead would have piled up against its majority until a keeper woke.

## Who may do what

The plan was for a guest's leader to check the pool. But a leader may be a founder's phone, which is no member of the pool. So the host that acts reads the pool, and is trusted not to lie about it, as it is about everything else that it stores.
The guest's leader checks all that must hold however many act at once: see `internal/trust/roster/pooled.go`. A move is the existing invitation, redemption and removal, and one single-use link is offered to each candidate in turn.

A pool's address must outlast all its hosts, so it names none, and an app finds them at the relays. Anyone with the address could pose there.
Certificates from the keeper would need no majority, but could never be revoked. So an app believes a majority of the pool's voters, which prove their descent as they would to the holder of a link.

Every replacement passes through four voters, where [a lost leader could stop the strand](bugs/hopeless-candidate-blocks-election.md#if-the-removed-device-is-gone-too). That is fixed.

## Where a strand goes

These are from the model in `internal/trust/pool/pool_test.go`. A pair of hosts is fatal if their deaths together would stop some strand.

| Hosts; sites | Fatal pairs by chance | On the ring | After a death and a new host |
|---|---|---|---|
| 12; none | 100% | 36% | 68% |
| 12; 3 | 73% | 36% | 52% |
| 12; 4 | 82% | 36% | 62% |
| 24; 3 | 70% | 17% | 30% |

**So copysets wear away.** A repair must spread a dead host's load, and no strand moves only to restore a trio. In `churn`, 38% of pairs were fatal at first and 80% after four events.
A stored map from strands to trios would have the same choice between extra copies and more trios, and was not built. Moving strands back to the ring at leisure is the next thing to try.

| Wrong guess | What showed it | Now |
|---|---|---|
| One threshold for passing a host over and for relieving it | Replacing a host of 147 strands took 231 moves, since they were moved on | It is passed over at 5% and relieved at 15%: 147 moves |
| Load decides all three hosts of a new strand | 192 were made at once, on old reports, and 82% of pairs were fatal | It decides only the first: 38% |
| A host can shed again as soon as a move ends | 20 moves brought a new host 16 strands | It waits for the other's next report |
| A host that was cut off hears that it was replaced | It kept its idle strands for ever | It asks their voters when it is back |

## Speed

`strandlab churn --strands 2000 --rate 200`, with everything on six cores and data in memory. One run each, in strands a second:

| | After a death | A drain |
|---|---|---|
| At first: 32 moves at a time on each host, and a draining host makes its own | 32 | 20 |
| A new learner greets the leader, and all three hosts share a drain | 55 | 71 |
| 96 moves at a time | 99 | 56 |
| 24 at a time for a drain, at 097d208b. Repairs are paced as before, and we did not find why they were slower | 74 | 42 |

The second run also kept to the ring better, which leaves a repair to fewer hosts. The greeting alone took a learner's promotion from about 1.2 s to 0.2. A learner hears of its seat by the feed, so it had dropped the leader's first entries, and the leader waited a second to send them again. That second was in every join of a storage device.
A move then takes about 1.8 s, nearly all of it round trips. The ring leaves a third of a repair to each of the dead host's two neighbours, so 32 at a time can't pass 55 a second.

### At full size

`strandlab churn` at 3743e927: 12 hosts, 10,000 strands and 500 payments a second. The three seeds ran at once on 32 cores, so the machine was overfull, with a load of 30 to 60 in the later phases and more before. Every audit was clean.

| Seed | Data | First death; second | Drain | New host | Migrations a second | Payments refused once; never answered | Fatal pairs at first; at the end |
|---|---|---|---|---|---|---|---|
| 1 | On disk | 113; 156 | 34 | 43 | 237 | 0; 0 | 39%; 82% |
| 2 | In memory | 144; 138 | 33 | 41 | 213 | 5; 4 | 64%; 82% |
| 3 | In memory | 146; 141 | 32 | 43 | 213 | 1; 1 | 47%; 82% |

The slowest 1% of payments waited 0.17 to 0.19 s when calm, and up to 0.54 s during a repair. With four sites, 82% is what chance gives, so four events had undone the copysets.

**Every drain took 81 s, and all the unanswered payments were in drains.** 80 s is four turns, which is how long a host waited before it looked at a strand whose last step it had not heard of. It now looks at once.
The refusals were `overloaded`. We take that to come from the draining host, which had a part in up to 96 moves of each fellow while it still led payments. Moves of a strand in no danger now go 24 at a time. That cause is a guess.

**The question for a borrowed machine:** which rule refuses those payments, and does it still do so when one run has the cores to itself? A drain of 149 strands on the virtual clock refused none, and the development machine had no 14 cores to spare.

Seed 2 then ran alone on 16 cores, on disk, at 8946a050 with each failed try logged. It refused none of 128,801 payments and lost none, and repaired 127 and 141 strands a second. The drain moved 56 a second.

**The old refusals were never reproduced,** so their cause is still inferred. A leader turns payments away once too many strands have waited for it for half a second, and it counted a pool's moves among those.
In this run one host came within 0.2 s of that, during the migration. Moves are never turned away themselves, so they no longer count (e1a4837b).
Only a unit test shows that gain: on the virtual clock, drains at the old pace from a host whose link stalled refused nothing either way.

**But 31 payments waited 2 s and were sent again,** which no figure had shown. We read the logs of ten. In nine, two of the strand's first three hosts had died or left it. The tenth met an election, and was not explained.
A waking device asks only the quickest two, and took the silence of both for its own slow path. `TestAPhoneDoesNotWaitForHostsThatAreGone` gave 2.1 s.

| Ask the third voter | Result |
|---|---|
| When a relay says that one of the two is offline | Still 2.1 s. A relay doesn't know at once of a host that died without a word |
| When the network calls one silent | Still 2.1 s. It says that only of a route that is proven, and an idle one isn't |
| As soon as the round is overdue | Not built. It would add half to the probes of a crowd behind a slow relay |
| **After a second and two round trips, which is the network's own measure of silence** | Kept (25ac93ca). The third is asked at 1.2 s |

### Three seeds

`strandlab churn` at d7cdf7ea, on disk. Each run had 16 of a machine's 32 cores, and another run had the rest. No try was refused or timed out, and every audit was clean.
The two changes above were not measured apart, nor from others' that came with them.

| Seed | Payments | Strands a second: first death; second | Drain | New host | Migrations a second | The worst phase's p99; the longest wait |
|---|---|---|---|---|---|---|
| 1 | 120,531 | 141; 218 | 55 | 41 | 233 | 0.48; 1.2 s |
| 2 | 120,610 | 145; 155 | 66 | 41 | 235 | 0.48; 1.1 s |
| 3 | 137,561 | 130; 138 | 54 | 41 | 230 | 0.49; 1.8 s |

The runs that refused payments had 11 cores each. Those conditions were not run again.

## A reboot beside a dead host

A and B commit, and then A dies. If B's disk goes back in time, B and C hold just what they would if B had only rebooted and nothing had committed: see [restarts](restarts.md#the-problem).
The pool knows nothing of a guest's commits, so it can't tell these apart either, and a new seat needs a majority of B's fellows, which includes A.
B's reports to the pool would expose a long rollback, as relays' marks do, but not one since its last report. So this is a permanent limit, and no bug.

## What a review found

| Fault | Fix |
|---|---|
| **A guest's history was lost** when its three hosts drained to hosts on links of 32 kB/s. Each part took longer than the asker waits in silence, so each new host voted without any | A reply in the bulk lane is promised while it crosses, as others were |
| With that fixed the move never ended, since a new host got two minutes however long the history was | Sizing that time by the history failed twice. A host is now [kept while its copy progresses](changelog.md#who-holds-a-history) |
| **Nobody moved a guest whose three hosts were all removed from the pool,** as when a keeper replaces old machines | A host records the pool's address. Once removed, it reads the pool by that and goes on moving its guests |
| Of four voters, a draining one was dismissed before one that had been removed, and may be dead | The removed one goes first |
| Each guest that a host refused woke all its folded strands, which any holder of the address could repeat | It looks only at those that are open or have removed it |

## Left open

- A strand that outgrows one host's quota is not moved, and hosts are evened by their number of strands, not by bytes or payments.
- A pool's address can't be changed, and nor can its `--replace-after`.
- A removed host that joins another pool stops moving the first one's guests.
