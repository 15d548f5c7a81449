# Slices of the whole network, and their baseline

**Decision:** a bottleneck is followed on a *slice*: three hosts on one machine of 32 cores, each with the strands, members and payments that it has at full size. Many machines only confirm the result.

## The problem

Every figure at full size was one run, on machines that lost up to half their time to others. No change could be judged by it. A network that is simply scaled down has small heaps and idle hosts, and shows none of the failures.

The lab also bent its own figures:

| Fault | Mend |
|---|---|
| A kept network grew by 11 GB a run | A run replaces the last one's messages, and empties the ledgers (c7a4058f, 025db692) |
| Reading the metrics walked every peer under the mesh's lock | The sweep counts them (dbc3aa34) |
| A phase began before the last had recovered | It waits, then pauses the load, and is marked `tainted` if that fails too (025db692) |
| The lab's handles kept closed strands in memory | It keeps none (eed0e20f) |

Devices still take 7 ms a payment, and about 17 cores at three times the peak. The lab is then late itself, which 43 and 62% of the slowest payments met in two runs of three.

## The baseline

This is the product of a54737ec with the slices' lab and its probes added, on a machine of 32 AMD EPYC cores that ran nothing else. Each cell has seeds 701, 702 and 703. A miss counts as 5 s or more.

### `tallyfield --slice`

| Phase | Answered, % | Goodput a second | p99 of all, ms | p99 of cold payments | Hosts' ms a payment | Relays' kB |
|---|---|---|---|---|---|---|
| The peak | 100; 100; 100 | 1,554; 1,547; 1,530 | 243; 271; 598 | 380; 384; 1,396 | 2.0; 2.0; 2.2 | 12.2; 12.4; 12.3 |
| A relay dies | 88.9; 99.9; 78.5 | 1,133; 1,445; 979 | 6,017; 3,553; 6,070 | 6,030; 5,216; 6,161 | 3.3; 2.7; 3.8 | 46; 41; 47 |
| A host dies | 95.9; 100; 100 | 1,362; 1,508; 1,480 | 5,000; 646; 1,989 | 3,735; 792; 2,856 | 2.1; 1.8; 1.9 | 15; 13; 14 |
| Phones return | 89.2; 93.1; 97.9 | 1,326; 1,349; 1,436 | 5,000 in each | 3,728; 4,810; 4,174 | 3.2; 3.2; 3.0 | 74; 94; 77 |
| Three times the peak | 55.6; 47.7; 45.7 | 2,239; 1,811; 1,731 | 5,000; 7,076; 7,775 | 6,001; 7,185; 8,046 | 1.6; 2.0; 2.1 | 12; 19; 21 |

At the peak a host was resident at 4.8 to 5.0 GB, of which 1.2 to 1.35 was alive. Feeds were 7.5 kB of a payment's 12.3. Of the slowest 1%, 65 to 88% met a host's collection, against 15 to 32% of all.
With a dead relay, returning phones or three times the peak, hosts were 22 to 31% idle while a step waited 8 to 28 ms for the loop. The busiest task was always the mesh's writer.

The runs took **626**, 574 and 590 s, and 91 to 94 GB. So one missed the aim of ten minutes. Forming is nearly half of a run.
The first had **32 violations**, from reads before the load that were refused three times. No audit found a wrong ledger.

### `payday --slice`

| Phase | Answered, % | Goodput a second | Hosts' ms for each answer | Relays' kB for each |
|---|---|---|---|---|
| The peak | 6.2; 9.0; 11.7 | 2; 3; 4 | 76; 45; 34 | 218; 158; 128 |
| A host and a relay die | 5.0; 7.9; 6.1 | 1 in each | 79; 43; 53 | 208; 147; 159 |
| 1.6 times the peak | 3.4; 5.2; 4.6 | 1; 2; 2 | 94; 53; 60 | 319; 213; 228 |

It collapses as it warms up, and never recovers, so every phase is tainted. Relays accepted 20,000 TCP connections in the peak's 20 s, and sent 60 Mbit/s through caps of 38. A host had 1.75 to 1.8 GB alive.

The runs took **601**, 538 and 532 s, and 36 to 38 GB. The first lost 16% of its hosts' time at the peak to other tenants. They had **383, 5** and 0 violations, from reads before the load of strands that were still being copied.

## After the rebuild

These builds have [admission](admission.md), a [cheaper transport](transport-cost.md), letters and smaller heaps, all at once, so the runs don't say what each change gained.
They used the same kind of machine as the baseline, but **were not alternated with it**. A target needs three seeds, so none counts as met on fewer.

### `tallyfield --slice`, at 34090c23

Each cell has seeds 701 and 702. At most 1% of the hosts' time was stolen. The runs took 600 and 536 s and 86 to 87 GB, and had no violation. **Bold is a miss.**

| Phase | Answered, % | Goodput a second | p50, ms | p99 of all | p99 of cold payments | Hosts' ms a payment | Relays' kB |
|---|---|---|---|---|---|---|---|
| The peak | 100; 100 | 1,554; 1,547 | 113; 112 | 190; 190 | **249; 254** | **1.9; 1.9** | **12.0; 12.0** |
| A relay dies | 100; 100 | 1,553; 1,542 | 130; 132 | 426; 383 | 395; 357 | 2.8; 2.9 | 44; 62 |
| A host dies | 100; 100 | 1,504; 1,509 | 127; 122 | 629; 624 | 654; 615 | 2.0; 1.9 | 13; 12 |
| Phones return | **99.67**; 100 | 1,508; 1,562 | 142; 136 | **2,396**; 280 | 2,476; 357 | 3.1; 3.1 | 75; 92 |
| Three times the peak | **99.2; 88.7** | 4,243; 3,490 | 212; 247 | 5,199; 5,897 | 6,001; 6,008 | 1.1; 1.2 | 6.5; 9.0 |

| Target | The baseline's worst | The worse of these | Verdict |
|---|---|---|---|
| At the peak, all answered, with a p99 of 200 ms | 598 | 190 | Within it |
| The same for cold payments | 1,396 | 254 | Missed |
| A payment costs hosts 1.2 ms, and relays 7 kB | 2.2; 12.4 | 1.9; 12.0 | Missed, and hardly moved |
| A host takes 1.5 GB | 5.0, with 1.35 alive | 2.6, with 0.83 alive. It grew to 3.8 in later phases | Missed |
| A relay dies: 99.9%, 1 s, recovered in 10 s | 78.5%; 6,070 | 100%; 426; at once | Within it |
| A host dies: the same | 95.9%; 5,000 | 100%; 629; at once | Within it |
| Phones return: the same, and each can pay in 3 s | 89.2%; 5,000 | 99.67%; 2,396; not within the phase's 40 s. Each could pay in 1.1 s | Missed by seed 701, which had 207 refusals as `overloaded` |
| Capacity is three times the peak | Goodput 1,731 of about 4,650 | 3,490, and recovered in 8 s | Missed: 75% and 91% within a second, where capacity needs 99% |

Crawling hosts and relays, twice and five times capacity, and the time until all of a dead relay's devices can commit were not measured.

**Where the time went.** At the peak hosts were half idle, computed for 36 to 38% of their time and collected garbage for 3 to 5%. Of their busy time the SQL engine had 11%, pages 8 to 9%, and the mesh, sessions and wire 5 to 7% each, so no one package is the cost.
A step waited 0.2 ms for the loop. Cold payments were 77 and 86% of the slowest 1%, against 27% of all. Relays sent 20 to 21 packets a payment, and feeds were still 7.5 kB of the 12.

**What ran out.** Nothing did at the peak.

- With a dead relay or returning phones, catching up took 29 to 74 kB a payment through the relays. Hosts were 20 to 27% idle, and a collection was under way for 29 to 37% of the time. The mesh's writer was still the busiest task, at 30 to 40%. But a step waited 2 to 5 ms for the loop, against the baseline's 8 to 28.
- At three times the peak, the hosts' cores ran out: the two busier hosts used 1.8 of their two. About 400 steps stood in the loop's queue, for 26 ms each, and the sequencer's wait was 38 to 46 ms. Pages (15%) had overtaken the engine. All of the slowest payments had been repeated by their payers. Seed 702 refused 9,653 as `overloaded`, and seed 701 only 433. The difference is not explained.

An earlier run of seed 701, at a4d0d0d1, had **30% of its time stolen**, took **739 s**, and had **3 violations**, from reads before the load that were refused.
It answered 99.5% at the peak, with a p99 of 1,491 ms. A payment cost 2.3 ms and 12.5 kB, and a host had 2.5 GB resident and 818 MB alive. It answered 94.3% as a relay died (11.7 kB), 91.0% as a host did, 97.3% as phones returned, and 35.1% at three times the peak.
Its waits say little of the product, but it shows that hosts with a third less time miss every target.

### `payday --slice`, at 0eb61b39 and b6595891

Each cell has seed 701 at 0eb61b39, then 702 and 703 at b6595891. No time was stolen. The runs took 547, 523 and 499 s and 44 to 47 GB, and had no violation. A dash is a figure that was not kept.

| Phase | Answered, % | Goodput a second | p50, ms | p99 | Hosts' ms a payment | Relays' kB |
|---|---|---|---|---|---|---|
| The peak | 100; 100; **99.81** | 491; 498; 462 | 263; 256; 265 | **1,895; 471; 2,867** | **4.0; 3.7; 4.0** | **5.9** in each |
| A host and a relay die | 99.97; **98.85**; 99.92 | -; 342; 448 | **426; 589; 459** | **2,982; 5,970; 3,573** | -; 3.7; 3.4 | 4.7; 5.5; 5.0 |
| 1.6 times the peak | **81.3; 82.5; 86.1** | 397; 466; 465 | 1,040; 576; 620 | Over 5,000 in each | -; 3.8; 3.6 | -; 6.9; 6.6 |

The collapse is gone: the baseline answered 6 to 12% at the peak. But the worst seed misses every target:

- At the peak it answered 99.81% against 99.9%, with a p99 of 2,867 ms against 450. Seed 701 alone had suggested that the shares answered were met.
- With the deaths it answered 98.85%, with a p99 of 5,970 ms against 1,000. The median grew 1.6 to 2.3 times, against 1.25.
- A payment costs hosts 4.0 ms against 1.8, and relays 5.9 kB against 4.
- At the peak a host has 1,064 to 1,109 MB alive against 700, and 2.7 to 2.8 GB resident.
- Capacity should be 1.6 times the peak. There, 50 to 58% were answered within a second, and recovery took 10, 12 and 15 s.

With seeds 702 and 703 the peak itself did not count as recovered, so **their deaths began tainted**. Neither recovered within that phase's 20 s, and they then rested for 25 and 15 s. With seed 701 the rest was not enough, and the load was paused.

**Where the time went.** At the peak hosts computed for 43 to 46% of their time, collected garbage for 8 to 11% and were idle for 32 to 39%. The engine had 18% of their busy time, and no other package over 5%. Relays sent 17 packets a payment.
The p90 was 370, 287 and 485 ms, so the miss is mostly in the last few payments of a hundred. With seeds 701 and 703, 80% and all of the slowest had been repeated by their payers, against 1 and 2% of all.
With seed 703, 81% of the slowest met a host's collection, against 43% of all, and a step waited 2.2 ms for the loop. Seed 702, whose hosts spent half as long in collections, had 0.4 ms and a p99 near the target. So collections on a host's one core are the suspect. That is a correlation, and was not tested.

**What ran out.** With the deaths, no core did: the surviving hosts used 0.75 to 0.8 of theirs. A packet waited 11 to 15 ms at the relays' caps, against 5 to 6 at the peak.
At 1.6 times the peak the relays' links ran out. They sent 33 to 34 of their 38 Mbit/s, in 27 packets a payment, and accepted 1,090, 369 and 340 TCP connections. The two busier hosts used 0.85 of their cores, and nearly all misses of seeds 702 and 703 were timeouts, not refusals.

## After the tail was mended

These builds add [released grants](admission.md), cheaper feeds, smaller open strands and [the work on Payday's hosts](payday-hosts.md), all at once. The machine was of the same kind, and under 0.5% of the hosts' time was stolen in every phase. **Bold is a miss.**

### `tallyfield --slice`, at 9f1b0cd0, in turns with the baseline

The baseline, which was built as above and is in no kept commit, ran only the peak, before each of the new build's runs. Each cell has seeds 701, 702 and 703.

| At the peak, with all answered | The baseline | 9f1b0cd0 | Target |
|---|---|---|--:|
| p50, ms | 117; 114; 115 | 113; 112; 113 | |
| p99 of all | 247; 233; 248 | 189; 189; 187 | 200 |
| p99 of cold payments | 326; 309; 373 | **232; 255; 256** | 200 |
| Hosts' ms a payment | 2.1; 1.9; 2.1 | **1.9; 2.0; 1.9** | 1.2 |
| Relays' kB a payment | 12.2; 12.4; 12.1 | **9.0; 9.3; 9.1** | 7 |
| A host's resident GB | 5.1; 4.6; 4.6 | **2.5 in each** | 1.5 |
| Its live heap, MB | 1,260; 1,253; 1,257 | 772; 737; 713 | |

**The hosts' time for a payment has not measurably fallen:** the two ranges overlap. Feeds fell from 7.7 kB, with seed 701, to 4.8 to 5.1.
The baseline's first run had **11 violations**, as many as its reads before the load that were refused. No other run had any. The new build's runs took 541 to 546 s, and 87 to 88 GB.

| Phase | Answered, % | Goodput a second | p50, ms | p99 of all | p99 of cold payments | Hosts' ms a payment | Relays' kB |
|---|---|---|---|---|---|---|---|
| A relay dies | 100 in each | 1,554; 1,542; 1,538 | 138; 136; 136 | 387; 398; 403 | 381; 384; 370 | 3.0; 3.0; 2.9 | 50; 64; 42 |
| A host dies | 100 in each | 1,504; 1,509; 1,516 | 123; 118; 121 | 627; 624; 622 | 681; 634; 610 | 2.0; 1.8; 1.8 | 10.3; 9.7; 9.6 |
| Phones return | 99.99; 100; 100 | 1,552; 1,562; 1,559 | 141; 139; 135 | 439; 288; 281 | 526; 373; 360 | 3.3; 3.2; 3.1 | 94; 98; 92 |
| Three times the peak | **97.1; 95.3; 99.7** | 4,323; 4,102; 4,402 | 198; 212; 200 | 5,000; 5,000; 2,852 | 4,580; 5,156; 4,465 | 1.1 in each | 9.2; 8.7; 8.6 |

All three faults are within their targets for the share answered and the p99 on three seeds, and each returning phone could pay within 1 s. Every phase counted as recovered at once.
At three times the peak, 88 to 95% were answered within a second, where capacity needs 99%. The two busier hosts used 1.8 of their two cores, and a step waited 18 to 20 ms for the loop. Pages took 17 to 19% of the hosts' time, and nearly all misses were refusals.
Crawling hosts and relays, twice and five times capacity, and the time until all of a dead relay's devices can commit were again not measured.

### `payday --slice`, at 6160112a

Each cell has seeds 701 and 703, which had been the worse two. **These were not alternated with an earlier build, and two seeds meet no target.** The runs took 508 and 487 s and 44 to 47 GB, and had no violation.

| Phase | Answered, % | Goodput a second | p50, ms | p99 | Hosts' ms a payment | Relays' kB |
|---|---|---|---|---|---|---|
| The peak | 100; 100 | 505; 494 | 254; 253 | 338; 315 | **3.4; 3.4** | **5.5; 5.5** |
| A host and a relay die | 100; 100 | 490; 489 | 308; **346** | 750; **1,868** | 3.0; 3.0 | 4.3; 4.6 |
| 1.6 times the peak | **96.8; 93.5** | 613; 544 | 392; 475 | Over 5,000 in each | 3.0; 3.1 | 5.7; 6.2 |

At the peak a host had **855 MB** alive against 700, and 2.6 GB resident. With the deaths the median grew 1.21 and **1.37** times.
With seed 703 the peak did not count as recovered, so **its deaths began tainted**, and did not recover within their 20 s. One founder's strands had a p99 of 1,049 ms at that peak, which was not traced.

At 1.6 times the peak about 77 and 69% were answered within a second. The relays' links ran out: they sent 34 to 35 of their 38 Mbit/s, and a packet waited 18 to 19 ms at the caps. No host used over 0.82 of its core, and nearly all misses were timeouts.

## Crawling, and five times the peak

`tallyfield --slice --phases server-crawl,relay-crawl,x5` ran on 7940fab8 and 922212b7 in turns. The second adds [a short host's relief](short-hosts.md) and the first of the work on [full links](full-links.md), and none of the cuts in bytes or time.
Each cell has seeds 701, 702 and 703. **7940fab8 lost 8% of its hosts' time to others with seed 701, and a third with 702,** so only seed 703 is a fair pair. No run had a violation.

| Phase | Build | Answered, % | Goodput a second | p99, ms | Recovered in, s |
|---|---|---|---|---|---|
| A host crawls | 7940fab8 | 99.93; 82.9; 99.99 | 1,473; 1,059; 1,486 | 2,432; 6,091; 1,181 | 14.5; not in 20; not in 20 |
| | 922212b7 | **99.89**; 100; 100 | 1,485; 1,498; 1,486 | **1,970**; 882; **1,284** | 1.75; 0.75; 1.25 |
| A relay crawls | 7940fab8 | 100; 99.77; 100 | 1,535; 1,499; 1,535 | 736; 3,630; 618 | 1; 12.75; 0 |
| | 922212b7 | 100 in each | 1,545; 1,535; 1,538 | 570; 542; 543 | 0 in each |
| Five times the peak | 7940fab8 | 59; 9; 75 | 3,510; 399; 4,848 | 6,404; 24,090; 6,010 | 3; 18.5; 8.8 |
| | 922212b7 | 76; 86; 81 | 5,106; 6,021; 5,496 | 6,066; 5,192; 6,025 | **9.2; 7.7; 9.2** |

- A crawling relay meets its targets. A crawling host now counts as recovered within 2 s, but misses the p99 of 1 s, which [a small run](short-hosts.md) had met.
- Five times the peak is nearly twice the capacity. Goodput there is above what three times the peak offers, so nothing collapses, but recovery takes 9 s where 5 is the target.
- With a third of all the machine's time stolen, 7940fab8 fell to 9% answered. The new build met no such run, so whether it would do better is not known.

## After fewer bytes, on a machine that lost time

`tallyfield --slice` ran on e677593b, in turns with 7940fab8, which ran only the peak. Each cell has seeds 701, 702 and 703, and no run had a violation.
**Up to 22% of the hosts' time was stolen, so only the bytes can be trusted.** The older build's hosts were a tenth to a third dearer than on a quiet machine.

| Phase | Stolen, % | Answered, % | p99 of all, ms | Of cold payments | Hosts' ms | Relays' kB | Recovered in, s |
|---|---|---|---|---|---|---|---|
| The peak, at 7940fab8 | 2; 14; 2 | 100; 100; 99.96 | 194; 258; 583 | 230; 305; 755 | 2.1; 2.6; 2.5 | 9.2; 9.1; 9.1 | |
| The peak | 4; 11; 4 | 100 in each | **208; 228; 247** | **223; 243; 294** | **1.9; 2.3; 2.3** | **8.2; 8.2; 8.1** | |
| A relay dies | 11; 9; 4 | 100 in each | 414; 480; 481 | 401; 492; 438 | 2.9; 2.9; 3.0 | 34; 27; 23 | 0; **12; 13** |
| A host dies | 0; 8; 2 | 100 in each | 624; 648; 643 | 584; 664; 631 | 1.8; 2.2; 2.2 | 8.7; 8.5; 8.8 | 0 in each |
| Phones return | 22; 3; 4 | **96.1**; 99.99; **99.74** | **6,007**; 910; **2,464** | 6,021; 2,432; 3,417 | 2.7; 3.1; 2.9 | 14; 45; 41 | **Not in 40; 31; 34** |
| Three times the peak | 12; 6; 4 | **44; 79; 85** | Over 6,000 in each | | 2.2; 1.4; 1.3 | 10.3; 6.2; 6.8 | **Not in 30; 7; 9** |

- Relays' bytes fell by a tenth. Hosts' time was about a tenth lower in each pair, but the ranges overlap.
- The peak's p99 now misses 200 ms on every seed. [The beat](beat.md) adds some milliseconds, so that may not be only the machine.
- **Returning phones and three times the peak are far worse than at 9f1b0cd0, and a regression is not excluded.** The older build did not run those phases here. With seed 701 some returning phone could not pay within 40 s. [A quiet machine](#the-same-builds-on-a-quiet-machine) later excluded it.
- A host was resident at 2.4 to 3.0 GB at the peak, as before.

## The same builds on a quiet machine

`tallyfield --slice --phases steady,storm,x3` ran on 7940fab8 and 5519feca in turns. No time was stolen, and no run had a violation. Each cell has seeds 701, 702 and 703.
**There was no regression. The machine had been the cause,** and the newer build is the better in every phase.

| Phase | Build | Answered, % | Within a second, % | p99 of all, ms | Of cold payments | Hosts' ms | Relays' kB |
|---|---|---|---|---|---|---|---|
| The peak | 7940fab8 | 100 in each | 100 in each | 196; 196; 207 | 249; 260; 262 | 2.02; 1.98; 2.03 | 9.2; 9.3; 9.3 |
| | 5519feca | 100 in each | 100 in each | 196; 197; 199 | **214; 212; 219** | **1.62; 1.64; 1.69** | **8.2; 8.3; 8.0** |
| Phones return | 7940fab8 | 99.63; 100; 100 | 99.2; 100; 100 | 698; 270; 254 | 712; 360; 339 | 3.2; 3.2; 3.1 | 75; 113; 92 |
| | 5519feca | 100 in each | 100 in each | 243; 230; 246 | 266; 247; 265 | 2.7; 2.7; 2.8 | 87; 71; 78 |
| Three times the peak | 7940fab8 | 90.1; 99.0; 97.6 | 80.9; 96.9; 92.1 | 5,000 in each | 5,298; 3,420; 4,970 | 1.26; 1.14; 1.16 | 9.5; 8.9; 9.4 |
| | 5519feca | 99.99; 99.53; 99.93 | 99.5; **97.0; 98.7** | 517; 3,439; 1,957 | 1,467; 4,469; 2,752 | 1.02; 1.10; 1.02 | 7.9; 7.2; 7.7 |

- A payment costs the hosts 18% less, and the ranges don't overlap. The median is 3 ms longer, which is about what [the beat](beat.md) should add.
- A host at the peak is resident at **2.6 GB**, with 777 to 818 MB alive. That has not moved.
- At three times the peak the busiest host used 1.65 to 1.78 of its two cores. Pages took 17 to 18% of that, and the engine 12 to 13%.
- The two sets of runs show how little slack there is. A host that loses a twentieth to a fifth of its time misses targets that it meets by a factor of four on a quiet machine.

## Payday on three seeds, at 339466d8

`strandlab payday --slice` ran with `--seed` 801, 802 and 803, which each cell has in order, on 32 AMD EPYC cores. **It was not alternated with an earlier build.**
The runs took 533, 510 and 511 s and 42 to 45 GB, and had no violation and no disk stall. Under 0.5% of the machine's time was stolen in each phase, but 3.4, 0.9 and 1.5% over the whole runs. **Bold is a miss.**

| Phase | Answered, % | Within a second, % | Goodput a second | p50, ms | p99 | Hosts' ms a payment | Relays' kB | Recovered in, s |
|---|---|---|---|---|---|---|---|---|
| The peak | 100 in each | 99.7; 99.6; 99.7 | 504; 494; 497 | 259; 263; 262 | 424; **465; 463** | **3.3; 3.5; 3.6** | **4.9; 5.2; 4.9** | Not in 20; not in 20; 0 |
| A host and a relay die | 100 in each | 99.7; 99.3; 99.8 | 506; 501; 501 | 315; **413**; 319 | 776; 916; 783 | 3.0; 3.2; 3.1 | 3.8; 3.9; 3.7 | 0; not in 20; 0.75 |
| 1.6 times the peak | **72.8; 55.4; 90.1** | **44.9; 28.8; 72.0** | 362; 230; 580 | 1,381; 4,992; 431 | 6,003 or 6,004 | 4.2; 5.2; 3.0 | 8.0; 11.0; 5.9 | 2.3; 5.3; 0 |

| Phase | The busiest host's core | A host's resident MB | Its live heap, MB | Relays sent, Mbit/s of 38 |
|---|---|---|---|---|
| The peak | 0.56; 0.58; 0.61 | 2,459; 2,395; 2,434 | **905; 878; 892** | 19.8; 20.7; 19.5 |
| A host and a relay die | 0.68; 0.78; 0.73 | 2,429; 2,395; 2,434 | 951; 1,016; 975 | 15.3; 15.7; 14.7, with one relay dead |
| 1.6 times the peak | 0.84; 0.75; 0.79 | 2,423; 2,383; 2,424 | 1,042; 1,003; 1,032 | 35.0; 34.9; 34.5 |

| Target | The worst of three | Verdict |
|---|---|---|
| At the peak, 99.9% answered, with a p99 of 450 ms | 100%; 465 | The share is met, and the p99 missed |
| With the deaths, 99.9% and 1 s | 100%; 916 | Met |
| With the deaths, the median stays within 1.25 times | 1.57. The other two were 1.22 | Missed |
| A payment costs hosts 1.8 ms, and relays 4 kB | 3.6; 5.2 | Missed |
| A host's live heap is 700 MB | 905 | Missed |
| Capacity is 1.6 times the peak, with 99% within a second | 28.8% | Missed |

With seeds 801 and 802 the peak did not count as recovered, so **their deaths began tainted**. Twice the capacity was not run.

**The peak's p99 and the overload are worse than at 6160112a,** which had 315 to 338 ms, and answered 93.5 to 96.8% at 1.6 times the peak. In two runs of three, goodput under overload fell below the peak's.
The relays' links were again nearly full while no host's core was. The seeds and the machine differ from those runs', so a regression is neither shown nor excluded. The cause was not traced.
The tail with the deaths is better than that build's worse run, of 1,868 ms, and a payment at the peak takes 0.3 to 0.6 kB less.

## What to speed up next

1. Payday's bytes. At 5.5 kB a payment, the relays' links end its capacity before the hosts' cores do.
2. The hosts' time for a payment, in both networks. It has hardly moved, and ends Tallyfield's capacity.
3. Payday's tail with a host and a relay dead.
4. Tallyfield's feeds, its cold payments, and both networks' memory.

[The last run at full size](full-size-after-the-rebuild.md) was of an earlier build than these.

## What a slice can't say

- Its busiest strand has a quarter of all payments, against 7% at full size, and a dead host is a third of all.
- [A slice flatters](where-the-time-goes-at-full-size.md#the-answer): a full-size host at the peak is like a slice's under a fault.
- Even this machine is virtual. One later run lost 30% of its time, and its waits were worthless. Read `machine_stolen` before any wait.
