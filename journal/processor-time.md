# Where a commit's processor time goes

Two questions started this. Why does a server in `tallyfield` spend 10 ms on a payment whose SQL takes 15 µs? And what bounds `peak`?
Neither has one culprit. Most of what was tried gained nothing that could be measured, and is listed so that nobody tries it twice.

## Measuring

The same binary's cost varied by a factor of two within an hour, as the virtual machine's neighbours came and went. Two yardsticks helped: the load generator's own time for a payment in `peak`,
and the relays' in `tallyfield`, since neither was being changed.

**Both profilers misled.** pprof can't see the runtime's monitor thread, and counted 0.14 cores of 0.20. `perf record -p` pays at every context switch: it raised the servers' cost by a quarter,
and then blamed 45% on the runtime, 19 points of it on the monitor. The kernel's own account of that thread was 5%, though by then packets no longer woke it. Sample by core, with `perf record -C`.

## A server of sleeping strands

`tallyfield --scale 0.01 --relays 3 --phases steady`, three servers, sampled by core:

| Share | Work |
|---|---|
| 39% | The network: QUIC 12.5, sending and receiving UDP 13, the mesh 9.5, handshakes 4 |
| 25% | The runtime, parking and waking threads |
| 9% | The feed and consensus |
| 9% | SQL and the sequencer, of which opening and closing connections is 3 |
| 9% | Pebble and its syncs |
| 3% | Deltas and checkpoints |
| 4% | The collector, and growing stacks |

The suspects had been opening replicas, parsing schemas, checkpoints and signatures. Together they are under a tenth. The cost is in the number of events, each of which finds the process asleep and its caches cold:
for one payment a trace showed 8 wakings by packets, 11 by timers, and about 75 runs of a goroutine.

| Tried | Result | Kept |
|---|---|---|
| Zeros ahead of the write-ahead log, so that a sync needn't lengthen the file (`ecf80de`) | A bare 3 kB sync on ext4 takes 131–138 µs, not 263–308, and half the processor | Yes |
| Idle workers retire on one beat (`f7483f4`), and feeds leave no timer behind and share their instants (`0152427`) | Aimed at 6,400 of 17,700 wakings in 15 s | Yes |
| Those together, with lent pages, in three pairs of runs | Servers took 0.60–0.63 cores, and 0.61–0.73 without. **Against the relays' time there is no gain:** 1.88–1.92 times, and 1.83–1.93 | |
| `GOMAXPROCS=1`, as a bound on what [fitting threads to the load](overload.md) could give a server | 15% less. In that run, on a host under heavy load, the cold p99 was 636 ms, not 255. A server's SQL and syncs would hold its packets up | No |

Two more were not built. Keeping the leader's connection for 10 s and not 3 would save at most 5%, and by arithmetic hold 300 more of them on a server at full size.
Reusing one strand's connection for another would save the page faults of a new module, about a tenth of the devices' time while strands form, where loading rosters is a quarter.
But a connection remembers too much to be trusted with another strand's data, and on a real phone the whole cost is a millisecond.

### Devices

On real machines the lab's devices, at 11.7 ms a payment, turned out to cost more than the servers. Their profile is as flat: the network 33%, the runtime 29%, the collector 15%, Pebble and checkpoints 10%, and applying 7%.
One run each, as a multiple of the relays' time:

| | Devices' time | Memory for 1,100 |
|---|---|---|
| Before, three runs | 2.58–2.60 | 1.8 GB |
| Free space is not measured before every entry, a call that also woke the monitor thread (`0839fe8`) | 2.40 | 1.8 GB |
| And `GOGC=300`, which is no default: only in the lab do 500 devices share a heap | 2.24 | 3.3 GB |

Decoded pages are their largest source of garbage. Applying a whole message of the feed as one step would let each entry reuse the pages of the last, and has not been tried.

## One strand's ceiling

Timestamps on each batch, on 8 cores of a quiet machine, with 40 clients and 10,400 payments a second:

| Stage | ms |
|---|---|
| In the sequencer's queue | 0.25 |
| The batch is open: about 8 payments | 0.67 |
| Handed over, encoded and proposed | 0.49 |
| Replicated, synced and applied | 1.4 |
| HTTP and the client, by subtraction | 0.9 |

The sequencer takes about 44 µs for a payment and 170 µs for a batch. With 40 clients, every way of trading batches against waiting came out the same. With 256, it cut a batch every 11 payments while
some 150 waited. Three runs each:

| Batches | 40 clients | 256 clients |
|---|---|---|
| Cut after 0.5 ms of work, or when fewer than 2 are in flight | 9,950–10,529 | 13,348–15,669 |
| Fewer than 1, 3 or 8 in flight | 9,739–11,137 | |
| After 0.25 ms, and fewer than 8 | 10,086–10,321 | |
| After 1 ms | 9,801–10,447 | 16,473–19,150 |
| After 2 ms | | 16,914–18,978 |

So a batch now stays open until it holds half as many as are waiting, for at most 5 ms (`6bb2ee9`). A short queue behaves as before.
In turns with `0efb205`, this and every other change since gave 4 to 19% more with 40 clients, and 5 to 18% with 256. That is past the targets, but not well clear of them.
rqlite could not be obtained again, so only PostgreSQL ran beside them.

| Also tried | Result | Kept |
|---|---|---|
| Lending pages to the encoder and decoder, instead of copying them (`3fa9cd8`) | The copy was a third of a follower's time in applying | Yes |
| No zstd for a batch below 16 kB | Encoding 0.20 ms, not 0.27, and 10,424–11,612 a second | No: [it saves a tenth of the feed](replication-payload.md) |
| Four times the ballast | 9,535–10,916, and 14,208–18,485 with 256 clients | No |
| A profile-guided build | The leader took 3.76–3.80 times the load generator's time, and 3.71–3.82 without | No |
| For interactive payments, a connection that keeps its page cache from one rehearsal to the next, and pages in slabs | 2,782–3,745 a second, and 2,919–3,115 without; no gain by the yardstick | No |

That last guess was that the goroutine which builds chains is the bound, being 60% busy. It seems rather to be the busiest payer, a fifth of each round, whose payments must each make their
round trip over HTTP before the next can read.

What is left on the leader is flat: HTTP and JSON 31%, SQL 25%, deltas 12%, and no other part above 6%. The one large saving in sight is to recycle pages, which is 12 kB of garbage for each payment on every replica.
It would need a count of readers on every page, and a mistake would be a wrong answer.

## Beside the payment

`go test -bench BesidePayments ./internal/interfaces/api` times each interface on one voter, client included. A point read took 5 µs through Go if stale and 11 µs if fresh, and 77 to 141 µs over HTTP. A scan of 200,000 rows took 15 to 16 ms by any of them.
Two things stood out. Three alternating runs on a quiet machine, in ms:

| | Go | Hrana | JSON | Change |
|---|---|---|---|---|
| 100,000 rows, before | 64–81 | 339–372 | 420–470 | |
| After (`dca8619`) | 77–94, unchanged code | 247–286 | 305–386 | Buffers grow in large steps, and JSON codes all rows in one call |
| 10,000 inserts with their values in their text, before | 219–258 | 230–259 | 241–259 | |
| After (`5d9031c`) | 139–212 | 112–230 | 144–224 | A full cache takes a statement only when it comes again |

Such a script is still several times slower than one with parameters, because passing 50 ms sends it to a trial, so that it runs up to three times.

## A phone that wakes and pays

One process in four strands, on loopback, resumed, paid and was suspended 200 times, with pauses of 20 ms. This is its own processor time on an 8-core virtual machine.

| Each waking | Time | Thread wake-ups | Allocated |
|---|--:|--:|--:|
| With no payment | 2.3 ms | 20 | 9 kB |
| A one-shot payment | 5.7 ms | 50 | 35 kB |
| A guarded one | 9.9 ms | 114 | 105 kB |

The cost is about 0.1 ms for each thread that is woken, and hardly depends on the work. In the one-shot's profile, packets take 29%, the scheduler 18%, the two syncs that record [own commits](own-commits.md) about a quarter, and rousing strands 8%.
In a full-size `tallyfield`, where many devices share a process and its threads, the payer's own part is under a tenth of the devices' time: 2% for the payment, 3% for those records and 2% for waking. The feed, its packets and the collector are most of the rest.
So nothing was changed on the phone's side.
