# A crowd that wakes at once

**The problem.** Before its payments, `tallyfield` has every device wake and read each of its strands, 48 at a time in each process. At full size that ended every run with
"none of them can lead" or "still copying" ([scale.md](scale.md)).

**The decision.** Slowness must cause no work. Voters judge one another by whether the node is heard, not the group; devices ask less the longer answers take; and neither
the order of a connection's streams nor the uplink's shaper may starve what everyone waits for.

## Reproducing it

Shrinking the run didn't: at `--scale 0.025` on 7 shared cores, 4 tries in 11,081 failed, because slow devices ask slowly. The servers have to be the bottleneck. So, once the strands were formed, all four
servers were confined to one core, beside 20 device processes on six others. That is 1,150 waiting reads to a core, where the full size has under 200.

```sh
strandlab tallyfield --scale 0.025 --relays 3 --servers 4 --device-processes 20 --phases steady    # then taskset the servers
```

Nodes now count their messages by kind, and the lab logs the counts every ten seconds. Those decided each step. Each row is one run, on a machine whose other cores were busy.

| Change, each on top of the last | Reads a second | Heartbeats, votes and probes for each read | Failed tries | Reads that failed three times |
|---|---|---|---|---|
| None | 100 | 105, 18, 105 | More than succeeded | Stopped after 70 s |
| Judge the node; ask less (c8d011d, e0532ef) | 550 | 20, 0.4, 8 | 357 | 1 |
| Slower heartbeats while nodes talk elsewhere | 440 | 22, 0.8, 8 | 477 | 34 |
| Voters' sessions overtake; reads open no SQLite (70d541a) | 710 | 13, 0.2, 6 | 128 | 0 |

A read needs 4 heartbeats and 2 probes. Half an hour later the machine was under half as fast, and the last row's program managed 125 a second, with 6 failed tries in 10 reads. That of 152d00f did 280,
with 1.6 in 10, and 158 reads failed outright. **So goodput is not flat without limit.** Once the line is longer than the 4 s after which a device must say `no_quorum`, tries fail whatever the servers do.

## What it was

We had blamed elections. They came second: the first cause was the step from quiet to awake. Work that took over 125 ms woke its leader for 1.5 s of heartbeats, 80 messages in place of 4,
and so did every probe of a device that had waited 200 ms. Then queues passed 400 ms, and elections did the rest.

| Option | Why not, or why |
|---|---|
| The leader announces its period | It must know the queue before the queue delays the announcement |
| Stretch every clock by the node's slowness | A slow leader's heartbeats outlast a quick follower's timeout |
| One heartbeat for each pair of nodes | Groups would still wake and tick, and a node that lives on after it stopped leading still has to be found out |
| **Any message from the leader's node holds the follower's clock** | It sends nothing, and a dead node is noticed as fast as before |

Only the last was built. Its traps:

- Raft's election clock can't be set back. Ticking only in silences adds up separate ones, and waiting before the first tick slows failover. So silence is counted outside, and handed over whole at 400 ms.
- A node may talk on though it no longer leads. It answers a nudge with `not_leading`, and after 5 s the follower stops trusting it anyway.
- A heartbeat out of turn was three ticks, which brought Raft's check of the quorum nearer. Six unanswered ones would have deposed a leader.
- With eight servers, pairs that share few strands fell silent for 400 ms by chance, and the answer to a nudge came too late. Stamps carry the sender's clock, so a change in their age shows the queue.
  Allowing for it (a73a667) took heartbeats from 49,000 to 10,000 in ten seconds of joining, and votes from 1,270 to 90.

**The third row taught most.** It should have helped, so we logged the age of stamps: up to 12 s, while devices got answers in one. QUIC serves streams in turn, and the stream that carries
every strand's Raft messages had the share of one phone. With priority the worst was 3.8 s. Relays still treat it as any other circuit, since they can't tell who votes.

**Priority cuts both ways.** With elections gone, the tries that still failed had waited 12 s for a few hundred kilobytes. The feed and catch-up yield to live streams, and QUIC's priorities are strict, so they got nothing
while the crowd lasted. At `--scale 0.05` on 7 full cores, 158 tries in 22,906 failed so. Sparing catch-up's first 2 MB moved the failures to the feed (184). Sparing both left 54, and none failed twice (b86d1a7).

## Forming

Joins had their own collapse: at `--scale 0.04` they fell to 80 a second and timed out after a minute, with twenty requests for pages each. A dump of one server's goroutines showed 856 waiting in the uplink's shaper.
It had taken the scheduler's delay for a queue on the link, and allowed 400 kB/s. Offers missed their 2 s and were asked for again, while the stale ones were still being sent.

| | Joins a second | Requests a join |
|---|---|---|
| Before | 80–110 | 14–25 |
| No shaping, as a control | 125–165 | 6–8 |
| The shaper discounts its own late timers, and holds a first record 250 ms at most | 145–195 | 3–9 |
| And a receiver allows for the voters' lag before it asks another (kept) | 155–205 | 1.5 |

Copying the roster at each join, another suspect, was 6% of a device's time at worst, in strands of 500. It was left.

## Fewer messages

| Change | Saves |
|---|---|
| A waking device probes the leader and a bare majority (e0532ef) | One circuit and handshake in three |
| A follower doesn't acknowledge the news of a commit (85a91bd) | 2 of a lone payment's 8 Raft messages |
| Its first tick comes after 125 ms, by when it has mostly been told to rest | About three timers a payment |

The bare majority first raised the cold p99 from 232 ms to 420: after an election, the new leader could be the voter left out. Now any change of term asks the rest at once (78328db).
A dead voter in that majority still costs each device about 200 ms, once.

Dropping repeated acknowledgements had a bug that a simulated seed found within the hour. A voter in a later term deposes its leader with an acknowledgement of index 0, and that too was sent only once (ca7d447).

Failover at peak was 0.74 s at the median and 0.98 s at worst afterwards, in ten trials at b86d1a7 (`faults --duration 0 --seed 611`).

## At full size

At d73b297, on 36 machines, the step made 452,152 reads in 35 s, and no try failed. Forming took 391 s, during about half of which the device machines waited at the lab's barriers or for invitations.
A steady payment was 5.7 appends and acknowledgements, 0.3 heartbeats, 1.4 probes and 5.8 feed messages.

At twice the load the device machines ran out of processor time, and goodput collapsed and stayed down. The servers' part held: at most 66 of 25,010 strands changed leader in any ten seconds.
But circuits for each waking rose from 2.4 to 3.5, since a device that was a little slow asked its third voter. It now waits while its first handshakes are under way (d67b484).
With that and the transport's changes, devices confined to two cores at `--scale 0.03` answered 190 payments a second when just full, and 150 to 170 when offered twice that. They were still behind 20 s later.

A device's 11 ms a payment has no peak: applying the feed is 17%, the collector 20 to 25%, and handshakes 10%. Side by side in one run, `GOGC=300` saved 11 to 16% for 700 MB a process, and fewer threads saved nothing.

A tenth of the size on one 32-core machine was tried four times, and never finished in the four minutes allowed. The one run whose log was kept formed in 185 s, at an even 400 joins a second, on a host that withheld a third of its processor time.

## Not done

- **Answering a fresh read at a voter** when the copy lags. A later stale read could then show an older position. The read instead waits its full 12 s, unless the copy is over 32 MB or held up.
- **A slower feed for occasional writers.** By arithmetic, 400 ms in place of 250 saves a fifth of the feed in a strand of four payments a second, and eats into the news that spares a probe.
- **Dropping answers to devices that have left.** A server still calls them, which was 6% of its time in the crowd.
