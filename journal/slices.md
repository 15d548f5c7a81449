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

## What a slice can't say

- Its busiest strand has a quarter of all payments, against 7% at full size, and a dead host is a third of all.
- [A slice flatters](where-the-time-goes-at-full-size.md#the-answer): a full-size host at the peak is like a slice's under a fault.
- Even this machine is virtual. One later run lost 30% of its time, and its waits were worthless. Read `machine_stolen` before any wait.
