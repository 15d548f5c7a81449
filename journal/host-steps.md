# A payment's cost beside the spike's

**The targets for a host's cost are missed, and so is the fallback** that no step cost over 1.5 times the spike's. The capacity now equals PostgreSQL's, in one run.

## With checkpoints

`density` now has the hosts make the checkpoints that they put off, and counts them. This is one audited run on a quiet machine, with no violation:
`strandlab density --rounds 1 --rates 400,2000 --duration 20s --trial 4s --seed 901`. Each pair is Strandline's; PostgreSQL's.

| Rate | ms a payment | Of it, after the load | Ratio | kB to the device |
|--:|---|--:|--:|---|
| 400 | 2.74; 1.08 | 0.60 | 2.5 | 56; 32 |
| 2,000 | 1.20; 0.73 | 0.20 | 1.6 | 18; 18 |

Without the work after the load the ratios are 2.0 and 1.4, **no better than [before](host-cost.md).** Each load now begins by waking [dormant strands](dormant-strands.md), which may have used up the gain of [our own Raft](own-raft.md).
A load of 20 s at 400 a second shares a strand's waking and checkpoint among three payments, where a steady one would have 48 for each checkpoint.

A later run had loads of five minutes, without PostgreSQL. With their checkpoints, the hosts dirtied 10.7 kB for a payment at 400 a second, and 30.8 at 100. So most of the 56 kB came of the short load.
That machine was very busy, and its slow syncs each took more payments, which flatters those bytes. Its count at the disk included other programs, and says nothing. A payment took 2.2 and 5.3 ms of processor time, on cores that were at times shared.

Both sustained 6,750 a second for 4 s at the second try, and failed 7,470 twice. The earlier build held 4,000, and failed 6,000.

## The steps

µs for a payment over three hosts, from `perf`, with data in memory, on a busy machine, once each and not at the same time. The spike ran with `-keys -inline=false`.
Ours is the first build with dormant strands: it includes waking, and has no checkpoints.

| Step | Ours at 400 | Spike | Ours at 2,000 | Spike |
|---|--:|--:|--:|--:|
| The payment's SQL | 131 | 100 | **97** | 60 |
| Keys, sessions and the sequencer | **157** | 103 | **123** | 56 |
| The delta | **52** | 31 | **40** | 23 |
| Raft, which with the library took 362 and 207 | **218** | 137 | **125** | 74 |
| The log | **64** | 24 | **35** | 11 |
| Applying | **54** | 4 | **39** | 5 |
| Finding and waking the strand, and the loop | **177** | 12 | **113** | 5 |
| The network's sessions and routes | **159** | 45 | **62** | 19 |
| Sockets | 181 | 161 | 65 | 84 |
| Go's scheduler | 162 | 120 | 46 | 59 |
| All, with the rest | 1,515 | 961 | 838 | 486 |

Bold is over 1.5 times. The widest gaps are in finding and waking a strand, and in sessions, so we would go there next.

## Smaller changes

| Change | Gain |
|---|---|
| A replica doesn't ask for its file's size each time it tidies | That took 31 µs at 400 a second. Not measured again |
| A one-core host hands its processor over before a sync | A step of 100 µs beside syncs takes 110 to 116 µs, and took 118 to 124 (`BenchmarkWorkBesideSyncs -cpu 1`) |
| The loop's timers are a heap, and a batch's delta isn't copied | Not measured by itself |

A profile-guided build was not measured, and the standard job still takes up to 50 µs of a payment at 400 a second.

## One busy strand

`peak --duration 4s --warmup 1s` took turns with eb08aa41. With 256 clients, on six cores of a busy machine, that answered 14,511 to 16,966 a second, and this build 14,758 to 19,753.
With data in memory they answered 15,132 to 17,211, and 16,217 to 17,427. So the earlier loss no longer shows, but the noise is as large as it was. With one client, on a quiet machine, they answered 611 to 668, and 598 to 706.
