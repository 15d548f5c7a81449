# A fresh read in one round trip

## The problem

A fresh read asked the leader for a read index, and the leader asked its followers: 100 ms on broadband, with a heartbeat to every voter. A device that had been quiet probed first, for 60 ms more.
Once every transaction on the default URL read fresh data, a cold guarded payment had a floor of 260 ms.

| Option | Floor of a read | Why not, or why |
|---|--:|---|
| Raft's ReadIndex | 100 ms | What there was |
| A lease | 60 ms | It trusts clocks, and laptops sleep |
| Ask a majority for their last indexes, and take the highest | 60 ms | It needs no leader, but the highest may never commit, so the read may wait for ever |
| **Ask the leader for its commit index, and a majority for their terms, at once** | 60 ms | The same proof as ReadIndex, with the device counting. It is the probe that a cold payment sends anyway |

The argument, through changes of leader and of voters, is at the top of `internal/commit/courier/quorum.go`. `TestAFreshReadIsOneRoundTripAndNoHeartbeat` holds it to one round trip and no message between voters.

## What the argument needed

- **Counting devices is not enough.** A voter that lost its disk returns under a new Raft id, and an old copy of it may still answer, from an old term. So the leader lists the ids of its voters, and each answer names its own.
  That also makes the count right when the leader's voters are not the ones that the device knows.
- **The leader's list alone is not enough either,** since an ex-voter could name itself the only voter. The device wants a majority of both sets.
- **A round is named by a number that never repeats,** not by the time. On a coarse clock a read could otherwise use a probe that left just before it began.
- **The checksum is compared after the round is confirmed.** Compared on arrival, it was skipped on a device that knew no leader yet.

## What it gives up

A device that can reach the leader but no other voter gets no fresh read. Before, it did for up to a minute. And heartbeats carried stamps, by which a leader could refuse a rolled-back follower's word for a read.
That now rests on the follower's own check of its mark at the relays, before it answers as a voter.

Heartbeats had another use that nobody had written down: they are how a voter with an emptied disk hears of its strand. The simulation found a strand that was only read and so stayed
at two copies. A leader that is read now sends one round of heartbeats a minute.

## Planted bugs

| Bug | Caught by |
|---|---|
| `read-without-quorum`: the leader's answer alone ends a read | 12 of 100 seeds of the simulation, as `fresh_read` and `no_quorum` |
| `read-of-an-earlier-round`: a read uses a round that was already on its way | 34 of 100, as `fresh_read`, and as `stale_works` where the low index made a replica think that it had diverged |
| `read-past-a-later-term`: a follower in a later term counts towards the old leader | 9 of 100, as `fresh_read`. At first it was none, since a reader that also hears the new leader believes that one. The simulation now hides one voter from the reader |

## Waiting for the feed

A read index is of use only once the replica has reached it. Two waits hid there, both found on the virtual clock, where only the network takes time.

**In a busy strand** a follower learns of a commit 20 ms after the leader, and then feeds at its own pace. So 23% of guarded payments on the default URL took over 190 ms.
We had blamed guards that flip, which are 0.1%. A device whose fresh transactions wait twice in 2 s now follows the leader (`bf18d9a`).

| `guarded`, 40 devices, 400 a second | p50 | p95 | p99 |
|---|--:|--:|--:|
| Fed by any voter | 174 ms | 197 | 200 |
| By the leader | 170 | 174 | 178 |

The leader then sends three times as much. Feeding such a device only when its probe comes would save its processor, but each burst would overflow a session's window. That was not built.

**After waking** a phone subscribed only once a majority had answered, which is a second round trip. It now subscribes to its last leader as it probes, and holds what comes until the majority has vouched for that voter (`af6cc88`).
Entries in the probe's answer would have done the same, as a second way to carry them. `Update` also replays what it read on those entries before it sends anything.

| One missed credit, a raw balance and a payment | Before | After |
|---|--:|--:|
| Fresh | 220 ms | Under 175 |
| `Update` | 332 | Under 175 |

A new process knows no leader, and still takes the extra round trip if it has missed anything.

## An answer that replaced a later one

A trace of `hammer` on a saturated machine showed a few reads that waited 1.5 s on a link with no loss. The leader's answers wait for its replica, each on a goroutine, and a newer answer replaces an older one in the send queue.
We infer that an older one came second, and replaced the newer. The device then waited out its pause before asking again. The queue now keeps the one with the later deadline (`1898f06`).

## Behind a large write

Sixty members watched a strand through two relays of 16 Mbit/s, and one posted a photo of 2 MB. Every default read then failed with `catching_up`, whatever it read, since each replica needed half a minute for the photo.

| Option | Why not, or why |
|---|---|
| Read remotely | The next stale read would go back behind the answer |
| Do as [a transaction from behind](remote-transactions.md) does: run on a voter, and show the answer if the old replica agrees | It is one line. But the rows cross the link that is full, and a chat's last twenty messages include the photo |
| The same for each statement, with digests | A later statement that differs ends the voter's session, and a read-only transaction would fail where it now only waits |
| **Run a whole read on the old replica, and have a voter replay its record** | One call with no rows, which voters of earlier releases take too. It serves only reads that show nothing before their end, so `View` and `BEGIN READONLY` still wait |

The check races the ordinary wait, so no read fails later than it did. A read waits 0.4 s first, where a transaction waits a round trip: otherwise a leader whose feeds lag under load would be given every reader's query too.
Later reads don't wait again while the replica lacks that commit.

Many programs, and our own lab, use a fresh read to wait for the replica. So a read of no table, or one that asks for `strand_position()`, still waits. Three of the lab's needed the second.

The sixty each counted their own payments, at once, three times at intervals of 3 s. In the worst of three runs on three shared cores (`3ca018e1`):

| | Median | Slowest | Failed |
|---|--:|--:|--:|
| The first read | 0.47 s | 0.50 s | 0 |
| The next two | 0.11 s | 0.15 s | 0 |

A read whose answer has changed still waits for the photo, and so does a live query.

A second reader compared 38 kinds of read from behind with the same on a current replica: views, pragmas, the catalog, a search's rank, the sign of zero, errors, and writes among the statements.
One differed. A voter doesn't compare the bytecode of an `EXPLAIN`, so it confirmed that of an old schema. Such a read now waits.
