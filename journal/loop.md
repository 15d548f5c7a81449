# All of a node's strands on one loop

**Decision:** a node has one loop of short tasks. A step that waits keeps its goroutine, and the loop goes on in another.
`internal/basics/loop` is the loop, and `internal/commit/consensus/writes.go` has the argument for answering before the leader's own sync.

## The problem

A payment made 15 hand-offs between goroutines, and [cost three one-core hosts](measuring-density.md) 3 ms where PostgreSQL took 0.9. Each strand had an inbox goroutine, two workers and a timer,
and each append waited for its sync on a goroutine of its own. A verdict also waited for the leader's own disk, though both followers had the entry.

## How a loop never waits

[An earlier loop](servers-cost.md) was dropped because one strand's disk held up all.

| Option | Verdict |
|---|---|
| Strands fixed to a few loops. Work that would wait is abandoned, done again by a worker, and comes back as an event | Not built. Every read of a page or an old entry needs a second path, SQLite can't be resumed, and one forgotten wait stalls a whole shard |
| **One queue of tasks. A step says that it is about to wait, and the loop moves to another goroutine** | Chosen. It is one call at each wait, and the code after it is ordinary |
| **And a step that takes 2 ms without saying so is detached too** | Chosen. The next kick notices, or a timer within 20 ms. A timer of 2 ms would wake a quiet host once more for each message |

When one step is found stuck, every waiting task gets a goroutine. A hung disk may stop a thousand, and finding them out one by one would take seconds. The worst case is so the old design.

The price is that tasks can overlap, so the Raft group, the sequencer's queue and the feed keep their locks. Those are seldom contended, and they let cold paths ask a question without a round through the loop.
No strand belongs to a core: the loop takes another when a task has waited for 0.5 ms.

The network's reader does not run the turn itself. On one core that would save a switch of goroutines, which the profile hardly shows. It was not tried on many cores.

## Syncs

Raft is told at once that the log has an entry, since the log serves it from memory. Only votes and acknowledgements wait for the disk, the leader's own among them.
With only the leader's disk hung, a payment took 1.73 s and a change of leader. It now takes its two round trips (`TestAVerdictNeedsAnyMajorityAndOutlivesItsLeader`).

- A change of members or seats still waits for the leader's disk, and so does a read of the leader's own replica.
- So does everything once 32 MB wait for that disk, or a leader with quick followers would fill its memory.
- A leader still puts its sync off to share one. But the first acknowledgement that doesn't commit the entry ends that, so a stale estimate of the round trip can cost one sync and no more.

A write behind a change of seats used to block its proposer. The group now holds the data and names its index in advance. Dropping held data at the end of a tenure looked natural, and would have been wrong:
a later tenure of the same term could reuse the index, and the old one give a verdict for it. So held data is proposed first, for as long as the term lasts.

## Frames, and the news of commits

Small appends and acknowledgements for one peer share a frame for each lane and turn, with one stamp. The receiver rebuilds each envelope, so the restart rule's checks are untouched.
Room and claims stay in each part, since they turned out to be facts about a strand: room is its size plus what is spare, and claims are on its seats. The stamp goes once a frame and not only on change, since it has the clock, and a lost frame then hides nothing.

A shared frame can't be shared out fairly among strands, so frames are made only while the lane is empty. A later append in its strand's own flow could still have overtaken one, so frames have a flow that nothing overtakes.
The simulated network takes frames apart, so that tests can still lose one strand's message. It therefore never carries a frame of several parts, which `TestEachStrandsMessagesArriveOnceAndInOrder` makes up for.

The news of a commit waits 0.2 to 0.3 s for the next entry, unless the follower has readers. That removes a third of the voters' messages in a strand with several payments a second. In a quiet one it only lets many strands' news share a packet.
It costs the first stale read of a voter after 30 s of none, which may be that much older.

## Each step

`strandlab density` with 2,500 strands and its data in memory, one run each, with loads of 10 s. The lab was patched to make strands faster and **not to wait for the work that hosts put off,** so these are lower than its real figures.
Eight other jobs shared the machine's memory and caches, and the same SQL cost up to 1.6 times as much from one run to the next. So only large differences mean anything, and the relay's bytes are the surest figure.

| After | ms at 400 a second | At 1,500; at 2,000 | kB relayed at 400; at the higher rate |
|---|--:|---|---|
| eb08aa41 | 3.78 | 1.76; | 3.3; 2.9 |
| Inboxes, packets, timers and applying on the loop (3271f1de) | 3.52 | 1.76; | 3.2; 2.7 |
| Appends in memory and one sync a turn (eb8df601), with the node's own log, the sequencer as a task, and kept connections | 2.23 | ; 0.93 | 2.9; 2.4 |
| Frames and held news (5519d2c2), with lazy applying and raw socket calls. The machine was far busier | 2.90 | ; 1.12 | 2.5; 1.8 |

**The loop by itself gained next to nothing on one core,** as the earlier trial had found. It is what the other changes stand on. They landed within minutes of one another, and their gains were not told apart here.

| µs for a payment, by `perf` | eb08aa41, 1,500/s | 3271f1de, 1,500/s | eb8df601, 2,000/s | 5519d2c2, 2,000/s, busier machine | The prototype, 15,000/s |
|---|--:|--:|--:|--:|--:|
| Sockets | 117 | 108 | 83 | 56 | 11 |
| Sessions, decoding, routing | 186 | 170 | 103 | 146 | 5 |
| Crypto; probes | 14; 14 | 15; 12 | 10; 8 | 13; 19 | 5; 0 |
| Raft; its wrapping | 58; 192 | 60; 190 | 34; 110 | 65; 182 | 32 |
| Sequencer and its SQL | 256 | 272 | 115 | 211 | 12 |
| Borrowing a connection | 147 | 154 | 10 | 21 | 15 |
| The payment's SQL | 139 | 143 | 52 | 84 | 33 |
| Delta | 32 | 26 | 23 | 34 | 13 |
| Log | 154 | 126 | 27 | 35 | 10 |
| Apply; checkpoints | 102; 16 | 98; 24 | 71; 7 | 37; 12 | 7; 6 |
| Collector | 218 | 166 | 101 | 155 | 11 |
| Scheduler, stacks and the loop | 98 | 133 | 82 | 87 | 2 |
| All, with the rest | 1,756 | 1,711 | 839 | 1,167 | 162 |

Most steps are still well over 1.5 times the prototype's. Its column is of a rate at which far more shares a packet and a cache line: at 2,000 a second it took 480 µs, or 670 with keys and feeds.

## Beside PostgreSQL

One run at 8c124caa, with the same patched lab and loads of 8 s, on the shared disk. The machine's load average was about 140, so only the ratios carry over.

| Payments a second | Strandline's ms | PostgreSQL's | Ratio | The baseline's ratio | Goodput; p99 |
|--:|--:|--:|--:|--:|---|
| 400 | 2.63 | 1.20 | 2.2 | 3.6 | 100%; 179 ms |
| 2,000 | 1.09 | 0.73 | 1.5 | 3.0 | 100%; 211 ms |
| 4,000 | 0.66 | 0.51 | 1.3 | Beyond its capacity | 99.96%; 690 ms |

**Both targets are missed.** The ratio should be 1, and ours leaves out most checkpoints, which PostgreSQL's includes. The capacity was not searched for. At 4,000 a second the hosts used 2.6 of their three cores, and an earlier run answered only 76% in time there.
So it is about 4,000 on such a machine, against 1,300 before and a target of twice PostgreSQL's 8,300.

One busy strand is no worse. In short alternate runs of `peak` on seven cores, with data in memory, 256 clients committed 13,200 and 15,100 a second at eb08aa41, and 15,400 and 13,500 at 8c124caa.
One client's median was 1.3 and 1.2 ms, and is 0.9 in the one run that finished.

## What went wrong

- **One timer was dearer than thousands.** Each `Reset` of a timer that is still set has Go's runtime walk all of its timers, and a host had one for each replica. That took 85 µs of a payment at 400 a second. The loop now makes a new timer each time.
- **A busy strand's failover took 820 ms in a quarter of runs,** against 720 and a limit of 800. Quiet strands that noticed the death a moment sooner held all 32 places among the node's elections. Busy ones now have 32 more, and 24 runs of 24 passed.
- **After a blackout, followers that heard each other first elected a new leader,** in 3 runs of 194 of `TestLeadersThatReturnAfterABlackoutAreKept`, against none of 360 at eb8df601. The voters' new comparisons probably changed who is heard first.
  A lost leader now gets one round trip to answer once a majority is back, and 408 runs of 408 passed. An election that follows a time with no majority takes that much longer.

## Found in review

A model that wrote none of this read it against the source of Raft's library, v3.7.0.

- **A follower could lack a commit for as long as its leader slept.** A leader that was suspended within 0.3 s of a write took the news with it. With two voters, or one of three away, nobody could be elected to tell it. News is now held only while the others are a majority.
- **A new reader of a follower waited for held news:** 280 ms on a link of 20 ms, or 220 to 260 on one of 100. Only an acknowledgement could ask for it. The follower now asks as the reader comes, and those take 40 and 100 ms.
- **A small append could overtake its strand's large one,** if another turn opened a frame while that was being encoded. Raft would have sent both again. The lane now counts as backlogged from the sending on.
- **A frame of any size was decoded by the network's one reader,** before any check of its sender. 100,000 empty claims took as many allocations, and any member may send 72 MB. Frames now end at 16 KiB.
- **A strand's panic went unnoticed in every test that opens a node by the public API,** and in the lab's own devices. It now ends those processes again.
- **Each kick looked at every runner,** of which a stuck step makes one for each waiting task. `BenchmarkACrowdBehindAStuckStep` took 117 ms, and now 40, of which 20 may be the wait for the timer.

These held, by reading unless a test is named:

- Raft counts the leader's own copy only by its acknowledgement to itself. A new leader does assume its older entries, but the votes have waited for those.
- A leader that is killed with commits that it never synced has shown none of them, and votes again at once (`TestALeaderKilledBeforeItsOwnSyncIsOnlyALaggard`).
- No entry can take a held index: a change of seats needs a tenure, a tenure begins after the held data, and a leader that steps down can't lead that term again.
- A fresh read's probe releases the news before it is answered. A recovery goes by the logs' ends, and not by what they know to be committed.
- A challenge starts an election by the library's own path, so the floor, the leaver's rule and the bar on unapplied changes all apply.

**A strand went on after a panic,** until another goroutine had closed it. The first fix stopped [only the sequencer](leader-execution.md). Now the wrapper that all its tasks share freezes the strand before it reports the panic: no task runs again, and the strand's scope ends, which shuts out messages and calls. Three things went with that:

- The sequencer gave back its core in a last step, which no longer comes. It now does so when it is closed.
- The Raft group caught a panic in applying entries, and its successor went on with the same replica. That panic is now the strand's.
- A panic while a strand was being reopened ended the whole process, and replaying the entry that had caused the first would do just that. The strand now stays unopened, and says why.

A step that is already running on another core still finishes. And a strand's pages and log are the store's, so their state in memory outlives a reopening.

Panics beside the loop, and under the sequencer's locks, were [mended later](bugs/panic-ends-the-process.md).

## What is left

Raft's wrapping has no hot spot. Its dearest functions take about 10 µs each and do next to nothing, such as following a configuration's pointers. We take that for cache misses, though the machine has no counters to show it.
A host scans about 55 kB for each strand, in hundreds of small objects. So we would next:

1. Put what a message touches in one block for each strand, and shrink the rest. That serves the collector and the memory of idle hosts too. The collector's settings are unchanged: such a host already collects only every 10 to 20 s.
2. Try huge pages for a busy host's heap. One trial collapsed them in the middle of a load, stalled the hosts, and showed nothing.
3. Have a host with many cores and little load use one thread. The runtime still wakes a spare one for each packet.

## Tests that changed

| Test | Change, and why |
|---|---|
| `TestAPanicCostsNoSeat` | The panic is planted in `Unsent` and not in `Send`. A voter still calls the first as it posts, but the second is now the node's call |
| The simulator's plant `unsynced-log` | It keeps promises without waiting for the sync, in `writes.go`, since the line that it edited is gone |
| `memoryLog` in `consensus` | It has the log's new methods, with the same delays |
| The lab's checks for crashes | They also read the logs, since a strand's panic no longer ends a real process. In the virtual-clock rigs it still does |
