# Following a host's bottleneck

**Decision:** a busy follower spaces its syncs, a large host keeps its leads while it is briefly behind, and it gets room for garbage as soon as it is busy.
**The targets of [density](measuring-density.md) are still missed,** and so is that for an idle host's memory.

## Method

`strandlab density --quick --postgres=false --rounds 1 --trial 0 --strands 1500`, with loads of 5 or 6 s, no wait afterwards, data in memory, and `perf` on the hosts' cores.
Each variant was switched on and off in the running hosts, by a patch that was not kept. A "slow sync" is a blocking call of 0.5 ms, since other work stalled the real disk for seconds.
The hosts had their own cores, but the machine's load average was over 100. **The same load differed by up to a fifth from one minute to the next,** so no gain below is known closely.

## The profile has no peak

| µs for a payment, over three hosts | 2,000 a second | 5,000, saturated |
|---|--:|--:|
| The payment's SQL | 140 | 86 |
| Keys, sessions and the rest of the sequencer | 109 | 76 |
| Packing and the delta | 45 | 38 |
| Proposing; receiving; acknowledging | 44; 180; 29 | 31; 86; 18 |
| Applying, and verdicts | 78 | 60 |
| Sockets and sessions | 181 | 67 |
| The collector's marking | 72 | 38 |
| All, with the rest | 1,018 | 567 |

No function of ours takes over 1% by itself. Spread over those rows at 2,000 a second, allocating takes 67 µs, maps 57 and page faults 34. A miss of the caches took 300 to 370 ns on this machine.
At 400 a second a payment brings 7.4 packets, of which seven are accounted for by its messages, so bare acknowledgements are no lever.

## Why goodput failed with cores to spare

One load of 3,500 a second fell to 33%, after four had reached 100% and one 96%. Its profile showed a host marking its heap, with a quarter of its core, for two seconds. That is enough slow rounds to be [challenged](slow-leaders.md).
Its fellows' work then rose from about 40% of a core to 90%: elections, catching up postponed pages, and two connections to SQLite for each new tenure.

A leader whose loop has been behind must now be slow in one round for each 32 strands, up to 48 of the last 64, unless a move would gain a second. With 384 strands or fewer nothing changes.

| Goodput, with slow syncs, when the hosts' cores were full at 4,000 | 4,000 a second | 5,000 |
|---|---|--:|
| With the rule | 98, 65, 81, 85% | 79% |
| Without, later in the same run | 65, 83, 87, 83% | 33% |

So it may prevent a collapse, on the evidence of one load, and **it doesn't raise the capacity.** That is what three quarters of a core can do, since any trial may meet a collection.
The price is that a large host which is starved of processor time keeps its leads for 5 s, and not 1.5. If that comes and goes, and costs payments under a second, it may keep them for good.

## Sharing syncs and packets

| At 2,000 a second, once each | ms |
|---|--:|
| As it was, before and after the others | 1.01, 1.01 |
| Frames of appends 5 ms apart | 0.93 |
| Reads of the socket 1 ms apart; 2.5 ms | 0.97; 0.92 |
| **Followers' syncs 5 ms apart** | 0.92 |

Spacing reads gained nothing at 400 or 5,000 a second, and stops a one-core host's local clients too. Spacing frames as well as syncs gained no more than either.
Syncs were chosen since their number then doesn't grow with the peers, and since Go leaves a one-core host idle during a short blocking call: with slow syncs a saturated host idled 8 to 15% of the time.

The gap is an eighth of the round trip to the nearest voter, up to 5 ms, and none if that is under 1 ms. A write that comes alone doesn't wait, and nor does one busy strand.

| With slow syncs, in turns | Without | With | Median wait, without; with |
|---|---|---|---|
| ms at 2,000 a second | 1.03, 1.04, 1.01 | 1.00, 0.96, 0.85 | 122, 121, 109; 119, 113, 110 |
| ms at 400 | 2.48, 2.58, 2.39 | 2.54, 2.01, 2.05 | 163, 163, 163; 164, 163, 163 |

## Room for garbage

The room was set only after a collection, by the turnover since the one before. So a host that had been idle met a load with the least room, and then averaged the load with its idleness. A profile showed two collections in the first four seconds.
A large heap's turnover is now measured each second. The most that it may take is unchanged.

In one run with 2,500 strands, a host that had rested had room for 100 MB. Five seconds into 1,000 payments a second it had 460, and it made no collection in those 30 s, which allocated 370.
By arithmetic the old rule would have made two, each of over half a second of processor time. It was not run beside it. The price is that a short load now takes the memory that only a long one did.

## Small things

`go test ./internal/device/node -run TestCostInMemory -v -args -cost DIR` counts what a payment allocates and an idle strand keeps, and writes exact profiles. A payment makes about 420 objects on its payer and voters, with the simulated network and disks.
Raft's own messages are the largest part that a host makes, and no line of ours makes more than a twentieth of the bytes, but for new pages.

| Change | Gain |
|---|---|
| Groups share their lists of effects | 6 objects and 860 bytes a payment |
| When each seat last spoke is a list, not a map | The map took about 3 µs. Not measured again |
| A message's history is checked without the courier's lock | That took 6 µs. Not measured again |

## What failed

- **Huge pages.** They took a miss from 300 to 200 ns. With the whole heap collapsed into them, one run fell from 1.01 to 0.83 ms, but a second only from about 0.98 to 0.9. With just the first 160 MB it didn't fall.
  Each page took 10 to 30 ms to get on this virtual machine, and a host gives its memory back whenever it is quiet. So we ask for none. Where the system gives them unasked, hosts have them already.
- **Touching a strand's memory all at once** when a message comes, so that the misses overlap. With the group, Raft's state, the replica and the roles listed by reflection, a payment cost 1.01, 0.87 and 0.96 ms, against 1.06 and 0.92.
- **Timing the standard job for 6 s after a queue, and not for a minute.** That job is 50 µs of a payment at 400 a second. But `TestASlowServerGivesUpTheLead` then failed in 40 runs of 40, so the minute stays.

## Beside the earlier build, on a quiet machine

eb08aa41 and d10e2825 took turns on 32 cores that ran nothing else, with 2,500 strands on ext4:
`timeout 340 strandlab density --rounds 1 --rates 400,2000 --duration 10s --settle 31s --trial 4s --seed N`.
To save time both labs were patched: they made 192 strands at once and not 48, measured rest for 4 s, and began the search at 9,000 for PostgreSQL, 2,000 for eb08aa41 and 4,000 for d10e2825.

- **All six runs met the time limit, so none was audited, and no search for Strandline's capacity ended.** The figures are from the logs.
- **d10e2825 puts checkpoints off for five minutes, so its time and bytes leave them out.** PostgreSQL's include a checkpoint after only 10 s of load. Both flatter the new build.
- In the first run the machine's host withheld 471 s of processor time, in the third 21 s, and in the others under 4.

Each pair is Strandline's; PostgreSQL's. PostgreSQL's goodput was always 100%.

| Rate | Build | Seed | ms a payment | Ratio | kB dirtied | kB to the device | kB relayed | Goodput | p99, ms |
|--:|---|--:|---|--:|---|---|--:|--:|---|
| 400 | eb08aa41 | 811 | 4.03; 1.52 | 2.7 | 110; 625 | 26.5; 32.8 | 3.1 | 99.75% | 891; 16 |
| | | 812 | 3.60; 1.25 | 2.9 | 167; 739 | 35.7; 35.5 | 3.4 | 100% | 213; 4 |
| | | 813 | 3.97; 1.20 | 3.3 | 161; 743 | 36.3; 35.4 | 3.4 | 100% | 245; 4 |
| | d10e2825 | 811 | 1.80; 0.93 | 1.9 | 8.2; 720 | **165.6**; 33.0 | 2.4 | 100% | 168; 3 |
| | | 812 | 2.42; 1.16 | 2.1 | 7.7; 739 | 26.7; 35.1 | 2.4 | 100% | 171; 5 |
| | | 813 | 2.11; 1.08 | 2.0 | 8.0; 747 | 27.1; 35.4 | 2.4 | 100% | 170; 4 |
| 2,000 | eb08aa41 | 811 | Cut short; 0.76 | | | | | | |
| | | 812 | 5.85; 0.86 | 6.8 | 155; 299 | 55.0; 21.4 | 6.3 | 17% | 6,008; 8 |
| | | 813 | 1.74; 0.70 | 2.5 | 94; 365 | 22.0; 25.1 | 2.9 | 72% | 5,709; 4 |
| | d10e2825 | 811 | 0.93; 0.69 | 1.3 | 3.3; 368 | 28.6; 22.1 | 1.9 | 100% | 173; 4 |
| | | 812 | 1.06; 0.81 | 1.3 | 3.3; 338 | 10.5; 17.3 | 1.8 | 100% | 175; 5 |
| | | 813 | 1.00; 0.71 | 1.4 | 3.3; 365 | 10.5; 18.3 | 1.9 | 100% | 174; 4 |

We did not trace the 165.6 kB. The device's count includes every process, and whatever was dirtied earlier.

The table below has each trial that ended, with its goodput. A trial also fails if its answers don't keep pace, which over just 4 s failed PostgreSQL at times with a goodput of 100%. So its capacity may be understated.

| Build | Seed | Strandline held | Failed | PostgreSQL held | Failed |
|---|--:|--:|---|---|---|
| eb08aa41 | 811 | Not reached | | Not reached | |
| | 812 | | 2,000 (54%) | 6,000; 7,348 | 9,000 (49, 94%); 8,132 (81, 99%) |
| | 813 | | 2,000 (67%) | 9,000 | 13,500 (21, 29%); 11,023 (100, 44%); 9,960 (100, 100%) |
| d10e2825 | 811 | 4,000 | 6,000 (55%) | 9,000 | 13,500 (28, 16%); 11,023 (32, 49%); 9,960 (59, 50%) |
| | 812 | 4,000 | 6,000 (96%) | 6,000 | 9,000 (38, 13%); 7,348 (100, 92%); 6,640 (100, 79%) |
| | 813 | 4,000 | 6,000 (92, 98%); 4,899 (89%, as the limit came) | 6,000 | 9,000 (48, 100%); 7,348 (100, 100%); 6,640 (100, 100%) |

So the capacity rose from under 2,000 to at least 4,000, where the hosts used 2.5 to 2.7 of their three cores. That is 0.44 to 0.67 of PostgreSQL's, and the target is 2.

### One busy strand

These are the ranges of three runs in turns, on such a machine. `peak` had `--duration 5s --warmup 1s`, and `hammer` loads of 8 s.

| Commits a second | eb08aa41 | c3a0e896 |
|---|---|---|
| `peak`, 1 client | 399 to 483 | 539 to 612 |
| 40 clients | 6,407 to 7,709 | 6,866 to 7,606 |
| 256 clients | 11,072 to 12,164 | **10,359 to 11,001** |
| `hammer`, `payer` through Go | 389 to 395 | 388 to 393 |
| `payer` over HTTP | 246 to 254 | 245 to 251 |
| `both` over HTTP | 99 to 100 | 99 to 102 |
| A one-shot payment's p99, in ms | 109 | 109 to 110 |

With 256 clients the best new run is below the worst old one. None of this has been measured since c3a0e896.

## What followed

See [a payment's cost beside the spike's](host-steps.md).
