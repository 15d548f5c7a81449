# The servers' cost of a payment, a second time

**Decision:** keep what saves time without lengthening a payment's wait, and stop there. The target of 2 ms at 6,000 payments a second is missed.
The cost is not in any one step, nor in handing work between goroutines. It is that each step finds the processor's caches cold.
[quiet-payments.md](quiet-payments.md) has the first attempt.

## Measuring

All figures are from one virtual machine of 8 AMD EPYC cores.

- **The mix.** `tallyfield --scale 0.04 --relays 2 --without sizes` cost the servers 5.8 to 6.5 ms, with a profile much like that of a real server at full size. But its devices nearly fill the machine, and one build varied by a tenth.
- **Cold payments.** `idle --profile broadband --strands 1000 --events= --cold-rate 200 --cold-rounds 6` pays each strand every 5 s. Three such networks fit side by side, and three copies of one build agreed within 1.2%.
  So every comparison below is of builds that ran at the same moment, and a difference under 2% is none. A kept `--data` folder needs the seed that made it.

## The count

For one payment, over the three servers, at 400 a second, from `perf stat` and the runtime's trace at d4856f2. The busy strand puts 2.5 payments in an entry.

| | Cold | Busy |
|---|--:|--:|
| Processor time, ms | 4.7 | 2.7 |
| Packets in; out | 9.0; 10.0 | 3.7; 3.1 |
| `recvmmsg`; `sendmmsg` | 8.4; 7.3 | 3.5; 2.0 |
| Syncs, each with a write of the log and one of the pulse | 2.0 | 1.0 |
| The runtime's own calls: `futex`, `epoll_pwait`, `nanosleep` | 85 | 40 |
| All system calls | 109 | 50 |
| Context switches | 58 | 27 |
| Goroutines started or woken | 40† | 19 |
| Of those, by a timer | Under 1† | About 1 |
| Allocations; kB | Not counted | 310; 86 |
| Reads from disk, by Pebble or of pages | 0.01 | 0.01 |
| Pebble batches, by the code | 3 | 1.2 |
| SQLite connections opened, schemas parsed | None | None |
| Statements compiled, by the code | 2, both pragmas | None |

† At 600 a second, at 248cb57.

Before these changes the mix took 58 goroutine runs, besides Pebble's compactions, and 1,200 allocations of 270 kB in all.

## The roofline

SQLite needs 0.03 ms when it is warm. With 2,400 cold payments a second, which is a server's share of 24,000, the same code cost **1.67 ms** and 8 context switches. The machine was full, and the p99 was 615 ms.
So the instructions already fit in 2 ms, and the other 3.5 ms at 200 a second is the price of starting each step on a core that has been asleep.

A cold payment has about fifteen separate moments on the servers: two probes, the submission, two entries, two or three syncs that end, two answers, two notices of the commit, and the network's acknowledgements.
That is 0.3 ms each on average, though most do next to nothing. They lie milliseconds apart and on three machines, so only waiting for other strands' work can merge them. The bounds that we measured:

| Bound | Saves | Costs |
|---|--:|---|
| One thread for the whole server | 15% | 44 ms on the p99 |
| Reading the socket only every 5 ms | 13% | 23 ms on the p99 |
| Twelve times the load | 70% | |

## Each change by itself

| Change | Servers' ms, without and with | Kept |
|---|---|---|
| A quiet strand's leader borrows a SQLite connection for each batch (3e518eb) | 6.08, 5.52; and 6.31, 5.72 | Yes |
| A lone batch is proposed in place, and four timers and wakings go (d067448) | 5.52, 5.51; and 5.72, 5.52 | Yes |
| Four small savings, each under 1% of the profile (598b35b) | 5.25, 5.32 | Yes, though no gain shows |
| The collector, [below](#the-collector) (ccca0d0) | 5.32, 5.25. This heap is too small for it to act | Yes |
| Goroutines that are kept, with their stacks (57d73cd) | 5.40, 5.33 | No |
| One loop for every strand's messages, applying and feeds (57d73cd) | 5.40, 5.26 | No: one strand's disk would hold up all |
| Reading the socket every 2 ms; every 5 ms (566b94b) | 5.31, 5.33; 4.60 | No: the p99 went from 178 ms to 190 and 201 |
| `GOMAXPROCS=2`; `=1` | 6.31, 6.06; 5.39 | No |
| Huge pages for the heap | 6.30, 6.15 | No |
| `GOGC=400` | 6.30, 6.04 | No |

**The connection.** The first attempt gave it back after 250 ms, and saw no gain: a server then still has many, and each is cold when its turn comes. Given back at once, the same few serve every strand, and none has to be opened.
A strand whose batches are under 100 ms apart keeps its own, and so does one whose schema can't be shared.

**Our wrong guess** was that wakings were the cost, since the runtime makes four system calls in five. Taking away four of a payment's forty changed the count of sleeping threads by under 2%. Whenever work arrives,
the runtime wakes a spare thread and its monitor, and how many hand-offs follow matters little.

In the mix the largest single item was encoding the feed's leaps, 11% here and 20% on a real server. [feed.md](feed.md) has that.

## The collector

On real servers the slowest payments came with the collections, every 2.5 s. We gave three servers 1.5 million extra objects and made them collect that often: the cold p99 was 224 ms, where other runs gave 172 to 205.
In the trace, stopping the world took under a millisecond and assists next to nothing. But marking lasted 210 ms, in which the runtime's idle workers take every core, and the network's lock was then held for up to 10 ms.
We infer that the kernel had put its holder aside.
Go has no setting for those workers. A server that shares its machine should have `GOMAXPROCS` at its real share.

So a busy host collects less often: it aims at once in 30 s, with at most five bytes of garbage for each that it scans. Three things were wrong on the way.

- The lab's servers had run with Go's defaults, while the command collected twice as often. They now share its settings.
- Any 10 s without a collection counted as quiet, so a fairly busy node gave its memory back again and again. Quiet now goes by what is allocated.
- The first version left a server with 10,000 idle strands at 655 MB. The strands' small objects had been allocated among much garbage, and kept its spans alive. A host that is opening strands now gathers little, and the figure is 448 MB (aaf90e0).

Recycling pages would remove a third of the garbage. It was not built: snapshots, batches in flight and checkpoints all borrow pages, and a mistake would be a wrong answer.

## Pebble

Every flush spans all strands' logs, so an entry is written many times. With 2,500 strands and 640-byte entries, over the third 400,000:

| Options | µs an entry | Bytes written for it |
|---|--:|--:|
| As they are | 84 | 9,900 |
| No compression | 78 | 11,300 |
| Blocks of 32 KiB | 60 | 9,500 |
| `L0CompactionThreshold` 16 | 51 | 5,700 |
| All three | 36 | 6,400 |

That is 5% of a payment, and the best would save 3%. None was kept. Larger blocks lose more of an outbox to one bad sector, and a later compaction leaves trimmed entries on a phone's disk for longer.

## Where it ended

01a2edf against a473afb, which also has that time's changes to the feed and the network. Every audit was clean.

| Servers' ms for a payment | Seeds | Before | After |
|---|---|---|---|
| Cold payments, side by side | 721 to 723 | 7.36, 7.62, 7.23 | 6.30, 6.68, 6.23 |
| The mix, in turns, with `--phases steady --phase 20s` | 711 to 713 | 6.19, 5.48‡, 5.95 | 5.83, 5.60, 5.54 |

‡ That run answered only 93%.

The machine was slower at that hour: twenty minutes earlier, 3c86b70 had cost 4.6 to 6.1 ms for a cold payment, also 12 to 15% less than 01a2edf beside it.
