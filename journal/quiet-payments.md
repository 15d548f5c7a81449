# What a payment into a quiet strand costs the servers

**Decision:** remove the wakings and syncs that no payment waits for. Take no saving that would lengthen a payment's wait. The target of 2 ms is missed.

## Measuring

`strandlab idle --cold-rate 200` has one device pay into strands on three server processes, and divides their processor time by the payments. With 200 strands and many rounds, each strand is paid once a second:
it is awake, and every payment is an entry of its own. With one round, the figure also holds the waking and the checkpoint that follows.

The machine is a shared virtual one, on which the same binary's cost varies by half within an hour. So variants ran side by side, once each unless a table says otherwise, and only figures in one table can be compared.

## The count

A payment into an awake strand, over the three servers, by `perf` on one of them:

| Event | For each payment | Needed |
|---|---|---|
| Messages | A probe and its answer twice, the submission, the verdict, six of Raft's, and the feed's | The same, less two notices of the commit |
| `sendmmsg`, `recvmmsg` | 7, 10 | 6, 6 |
| Syncs of the log | 3, and a tenth of a second's worth for the witness | 2, fewer when shared |
| Threads put to sleep | 78 to 87: a third the runtime's monitor, a quarter idle threads woken for a hand-off, a fifth `epoll`, a tenth the disk | About 12 |
| SQLite connections opened | None; one if the strand had been idle for 3 s | None |
| Checkpoints | None; three, of two syncs each, if it then stays idle | Few |

Switching threads was 31% of the time. The rest is flat, because every event finds the caches cold: decoding one small message took about 35 µs, some thirty times its warm cost.

**The floor.** From the same profile, at 200 payments a second: the log's writes and syncs 0.7 ms, the sockets and sessions 1.0, SQL and the delta 0.8, and one waking for each packet and sync about 0.6.
That is 3 ms with no hand-off at all. On this kind of machine 2 ms needs a load at which each waking and each sync serves several payments, and not cheaper code.

## Each change

Broadband, 200 strands, side by side. Each row adds to the last.

| Change | Servers' ms | Threads put to sleep |
|---|---|---|
| Before | 8.11 | 87 |
| A new goroutine gets its 16 KiB of stack at once, and workers don't linger (98a5015) | 7.72 | 87 |
| A commit index wakes no writer, finished work stops the leader's timer, and counters are looked up once (846573a) | 7.54 | 87 |
| The leader's own write, and the witness's, wait to share a sync (793c9ca) | 7.13 | 78 |

All of them together, on three seeds, each pair side by side, at load averages of 60 to 140:

| Payments a second | a2a1e43 | abdd320 | Threads put to sleep, at abdd320 |
|---|---|---|---|
| 200 | 5.70, 4.99, 5.14 ms | 5.02, 4.32, 4.58 ms | 53 to 58 |
| 2,000 | | 1.70, 1.39, 1.34 ms | 4 to 6 |

The last row shows what sharing does, and is not the target met: each strand took ten payments a second, and the starved machine's p99 was 330 to 690 ms. At full size, before these changes and with feeds and catch-up, servers spent 6.9 ms.
Three servers with 10,000 idle strands still took at most 428 MB and 0.6% of a core each, in one run.

The second change was expected to cut the wakings, and didn't. Its timers had already been sharing a grid, and a hand-off just after another finds a thread still awake.

The leader can afford to wait because its copy is not needed until a follower has answered. It waits a quarter of the round trip, less what the last sync took, and not at all on a quick network.

A strand that is woken only once cost 18 ms on loopback, of which 5.5 came afterwards, in three checkpoints. At full size the quietest strands are paid about every 40 s, so each would pay that nearly every other time.
A strand that comes back within 90 s now puts a small checkpoint off (abdd320): 30 payments 40 s apart sync the pages at most 4 times. One that is used once rests as before, which keeps idle servers small.

At full size the limit was packets. The notice of a commit now asks for no prompt acknowledgement, which by count takes a follower from four packets to three. A voter that has been dead for 4 s, such as a shut laptop,
is sent no entries, and pings and votes expire. These were not timed.

## Tried, or thought through, and not kept

| Idea | Result |
|---|---|
| One thread for the whole server, as a bound on what removing hand-offs could give | 5.25 ms against 6.39, and 5.91 with two. A statement would hold up every packet. A single loop that runs each packet to completion could gain no more than that 18%, and would need a watchdog for every read of the disk |
| Giving the leader's connection back after 250 ms, now that strands share them | 5.06 ms against 4.76 with a payment a second, and 7.69 against 8.38 with one in five seconds. No clear gain |
| Sending the slower follower its entry only with the commit | Five messages, not six. Not built: a payment would wait for one chosen follower and not the quicker of two, and the slowest 1% is the number that matters |
| The leader syncs first, so that each of two followers knows of the commit by itself | Four messages, and feeds a round trip sooner. Not built: a follower could then show a commit that a later fresh read, which asks the leader, lacks |
| Writing the pulse file less often | 1.3% at most, and a restore within that time would go unseen |
