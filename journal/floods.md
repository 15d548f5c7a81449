# The first seconds of a flood

## The problem

`strandlab overload` [missed at every bottleneck](slow-or-full.md#on-real-processes). Some of that was the lab's doing.

| Fault of the lab | How we knew | Now |
|---|---|---|
| It couldn't offer ten times the relay's capacity | A new figure, `lab_late_share`, was 94% | The relay shares its core with 47 loops in place of 15, and that figure is about 1%. More load processes would have had no more cores |
| The quiet strand was paid by the process that made the flood | From a process of its own it kept 100%, in that same collapse | It has one, and the flood has cores apart from the other nodes |
| The calm was measured straight after the search for the capacity | Its median was 12 ms, and the control's up to 47. Feeds were probably still making way | A rest comes first |
| Each trial of the search began from rest | It found 1,106 a second for a relay that then carried 2,700 | Trials ramp up. It found 2,284 for one that carried 3,400, so shares of the relay's capacity are still flattered |

## What was mended

**Word of a flood.** A device whose callers state no deadline refused nobody until two had hung up. Other devices knew sooner, so they now say so, and the leader passes it on once two members have.
In a flood's first 2 s on the virtual clock, 70 to 80% of such callers are refused in time, against 18% without. The price is that a pool of workers which starts up amid others' flood can be refused.
Taking every such caller for impatient would be one rule in place of many, but the manual promises that a fixed number of them is never refused. So this adds a rule, and deletes none.

**The usual rate only ever rose.** Verdicts come in bunches. The oldest ends the gap, and was not counted if it was late, so the prompt ones seemed to take no time: 50 a second read as 3,000 after a minute.
At twice a relay's capacity most devices then passed for steady, waits reached 1.6 s, and whole seconds had no goodput. Each verdict now counts for the mean gap.
At twice the capacity, 34% and 62% were refused in time before that, and 96% in the next run. The capacities found were 1,578 and 2,332, so that is no clean comparison.

**A hopeless line waited for the end of the window's period.** It now counts as congested at the first late verdict. At ten times the capacity, refusals in time went from 92 to 97% to 98.6 to 99.8%.
The first version didn't ask for a late verdict, and refused a sixth of a load that was only rising on a long path.

**A load that rises as its path lengthens.** Transactions that left before the rise met no queue of its making. So if eight of them were all delayed, that delay is the path's.
That alone committed 73% in the test. With the window reopened to what a steady load would have in flight, it commits 99%. A path that lengthens just after the rise has no such witnesses, and was not tested.
We also weighed taking a delay that holding back doesn't cure for the path's. It needs three round trips of refusals first.

**Slow after an overload.** Five seconds after a pulse the median went from 20 to 440 ms, which is when forty feeds that had made way all caught up. Feeds have since been rewritten, and no longer stop.

## A device's core

It was not mended [until later](#refusing-in-batches). By `perf`, at twice the capacity the gate's refusals take 47% of the node's time, and over half of that is the kernel's write. Each costs about a sixth of a payment, and each failed payer draws three.
So refusing in time and keeping 90% can't both be had from this client, [as before](api-admission.md#a-gate-before-package-http). Trimming our own share of a refusal would gain under a tenth.

## Where it stands

The two sections after this one have later runs.
Single runs on six quiet cores, with data in memory and rests of 9 s, each with its own search for the capacity. Pulses lasted 6 s in the rows marked before, and 10 s in the others, which flatters those: most late refusals are in a pulse's first seconds.
The rest of the program changed between rows. Every audit was clean, and the quiet strand kept 100% in all. **No bottleneck has met its targets in three seeds.**

| Bottleneck | Build | Capacity | Goodput at 2 and 10 times | Refused in time | Recovered | Elections |
|---|---|--:|---|--:|--:|--:|
| Voters | Before | 1,045 | 114%, 88% | **71%** | **No, nor the control** | 3 |
| | Word of a flood | 1,328 | **75%, 73%** | **94%** | **No** | 0 |
| | The mean gap, and the new feed | 1,096 | 122%, 99% | 96% | 0.25 s | 3 |
| | Hopeless lines, seed 2 | 945 | **77%**, 95% | **89%** | **3.25 s, and the control 3.75** | 3 |
| | All, seed 3 | 983 | 109%, 98% | 96% | **No** | 1 |
| Relay | Before | 9,178 | **63%, 6%** | **3%** | **No** | 0 |
| | Word of a flood | 1,578 | **86%**, 158% | **34%** | 3 s | 0 |
| | The mean gap | 2,332 | 110%, 117% | **81%** | **3.5 s, and not the control** | 0 |
| | The new feed | 1,317 | 187%, 225% | **84%** | 0 s | 0 |
| | Hopeless lines, seed 2 | 1,106 | 195%, 245% | **78%** | 0.25 s | 0 |
| | The ramped search, seed 3 | 2,284 | 130%, 148% | **94.6%** | 1.5 s | 0 |
| Link | Word of a flood | 1,969 | 122%, 125% | 96% | 0.25 s | 0 |
| | All, seed 3 | 1,598 | 117%, 114% | **94%** | 0.25 s | 0 |
| Device | Before | 1,754 | **67%, 46%** | **0%** | **No** | 0 |
| | All, seed 3 | 2,196 | **42%, 43%** | **0%** | **No** | 0 |

The lead still moves among three voters that are all starved. That may be what cost the run with 77% its second and third seconds. The last run's median rose for two seconds, 3 s after its first pulse, and we don't know why.

## Refusing in batches

The guess that trimming a refusal would gain under a tenth took the kernel's write for a fixed cost. It isn't: most of it is waking the client. A C program on 8,000 loopback connections measured:

| Replies in a row | 1 | 10 | 100 | 1,000 |
|---|--:|--:|--:|--:|
| µs for a write | 58 | 16 | 8.6 | 9.5 |
| µs for a read | 2.7 | 2.0 | 2.2 | 2.4 |

**The roofline.** So a refusal costs at least 11 µs, and a payment about 140. Refusing all three tries of each failed payer promptly leaves 69% of the goodput at twice the capacity, and none at ten times.
**The target of 95% refused in 500 ms can't be met at a device's own core** against this client, and we keep goodput instead. Holding each refusal for 1.8 s of the payer's 2 s makes the lab's 8,000 connections draw 4,450 a second.
That is 18% of the lab's quarter of a core, and opening them is perhaps 7% more of a 10 s pulse. So about 75% is the most there, and over 90% on a whole core. A client with no bound on its connections gains nothing by the holding.

Each row adds to the last. They are single runs on six cores of a busy machine, each with its own search for the capacity.

| Version | Capacity | Goodput at 2 and 10 times | Recovered |
|---|--:|---|---|
| Before | 2,269 | 46%, 50% | 3.75 s |
| One goroutine writes a round's refusals, and reads the next requests 20 ms later. Refusals are held until 200 ms before the client would go, and a scout shows when that is | 1,567 | 42%, 44% | 3.25 s |
| **And they keep an even pace** (13fd6cf4) | 1,861 | 67%, 66% | 1.75 s |
| The same on a whole core, whose search found too low a capacity | 5,867 | 122%, 134% | Goodput at once, but the median drifted from 2.5 to 7 ms |

Batches took the refusals' share of the profile from 47% to 32%, and yet gained nothing alone. Requests that came together fell due together, and for those seconds next to nothing was served. The pace alone was not measured.
The scout replaces a peek at every socket. It costs one client at a time a hang-up in place of a refusal.

On a quiet machine, beside the old build, seeds 61 and 62 gave 61%, 58% and 62%, 62%, against 44%, 45% and 53%, 40%. Recovery took 2 and 3.25 s, against 3.5 and 4. A whole core kept 100% and 88%, and recovered in 0.25 s.
A refusal still costs about 24 µs. And nearly every request that is served in a flood gets a new goroutine of package http, which we put at 8% of the core.

## Why an overload moves the lead

With the voters' core as the bottleneck, three seeds on a quiet machine had 2, 1 and 2 elections, and kept 109%, 76% and 99% at twice the capacity. A trace of the voters' rounds showed two faults in [the excuse for a surge](slow-leaders.md#an-overload-moved-the-lead), and a log suggested a third.

| Fault | Evidence | Tried in de061362 |
|---|---|---|
| A surge is counted in entries, but a full leader batches | Entries fell from 335 to 70 a second, while their bytes rose from 130 to 220 kB | Count bytes too |
| A node's own load does lengthen the standard job, on a crowded core | It took the leader 38 ms, and followers on the same core 5 and 15. So the leader's core passed for one that had failed | Compare with the slowest that any follower has lately had |
| The 30 s of excuse run on through a lull | An election at the very end of the second pulse | Count only time in surges |

**It gained nothing that we could measure, and was reverted.** Its unit tests pass, but real processes had 2, 3 and 0 elections, beside 2 and 2 without it. Goodput at twice the capacity was 89%, 76% and 83%, against 89% and 82%.
Those elections were not traced. The same commit counted a long job against a leader, [for `gray`'s sake](slow-leaders.md#at-full-size), which may have made as many as the rest saved. Try the three alone next.
