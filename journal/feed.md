# What a feed costs

With 110,000 devices at 6,000 payments a second, the feed was 33 kB of each payment at the relays, against a target of 14 kB in all. Devices spent 16.6 ms on each, against 4.
A third of the payments go to strands with up to 150 devices, so the average payment is delivered some 45 times.

Figures below are from `strandlab tallyfield --scale 0.01 --phases steady --without sizes --relays 3`, where a device's share of idle work is far higher than at full size,
and from `go test ./internal/replication/replica -run x -bench Follow -cpu 1`.

## Each change by itself

| Change | Gain |
|---|---|
| The session acknowledges, resends, fragments and paces (`8e17ace`) | No window, parts, reassembly, list of former sources or allowance for slow links. `Follow` messages fell from 2.6 a payment to 2.1. Bytes and feed messages stayed the same |
| A message is applied in one step, and reuses the pages that it overwrites (`b8cf405`) | For 100 entries, 19.5 µs a payment became 10.4, and 16 kB of garbage 3.8. Nothing for a single entry |
| A read keeps the 10 ms pace for 2 s, not 30 (`b191467`) | Feed messages fell from 24 a payment to 15 |
| Those three together, on a quiet machine, three runs each | Devices' time fell from 23.4 ms a payment (22.5 to 24.0) to 16.5 (15.7 to 17.1). Servers' and relays' did not move |
| Leaps, and 0.3 s of the quick pace for a lone read | 15 messages a payment became 11. In the run, an entry of 480 bytes costs 370 in a leap of three, and 275 in a leap of nine. In the benchmark a leap of 100 costs a fifth of the time of its entries, and 42% of the bytes |

We had guessed that applying entries was the cost. At the small size it is 25 µs a delivery, or 1 ms a payment, and a sixth of the profile. The rest is paid for each message: wakings, stacks, system calls and the collector.

## Without a window

A follower still has to tell a slow link from a dead source, and a lost message from a late one. It asks. The answer travels behind the entries, so it shows any gap exactly.
If entries have yet to leave, a second answer overtakes them to say so. That replaced a guess from how long earlier messages had taken.

Acknowledgements had done two other jobs unseen. They told the source when a slower pace would do, and a test found the idle phone at 200 messages in place of 7. They also ended the subscriptions of devices that had left,
which now answer a stray message with a stop, or are dropped when their relays say that they have gone.

Slower paces then broke a recovery in one run of six: a phone was cut off within its slot of an admin's appointment. A change of members now waits for no slot.

## Leaps

| Option | Why not, or why |
|---|---|
| Merge the deltas themselves | They copy across pages, so composing them is most of decoding them |
| Keep no log on a device that isn't looking | Each read would then wait for a checkpoint, where it now waits for one sync |
| Pad the log with empty entries | If that device later votes, a follower in the middle of the run takes them for true |
| **Hold the state at each slot, encode the difference, and file it as one entry** | Kept. Subscribers that share a slot share the work, so large messages now leave in eight groups a period and not one by one |

The first form left the leaps in a log that catch-up then offered. A sleeper that woke to such a voter asked for them for ever.

## What is left

The targets are missed. After these changes the bytes of a steady run were:

| Share | Messages |
|---|---|
| 50% | The first to a device that has woken: some 27 entries, for which no old state is held to leap from |
| 34% | Leaps |
| 10% | Live queries and readers |
| 6% | Single entries and short runs at the slow paces |

Most of a payment is its random id and its places in indexes, which no merging removes. At 45 deliveries of 275 bytes, the floor for this design is about 12 kB before any header.
Going below it means not sending every payment to every replica.

So a phone that wakes, makes one write and reads nothing no longer subscribes at once. It stays behind until it is read, stays awake for a while, or is due its check, every 20 minutes.
That puts bytes off more than it saves them, and a run of a few minutes overstates the gain. The saving comes only when the longer gap is filled by pages, which merge it.
The price is that such a phone, read offline afterwards, lacks its own payment, and says so.

## One leap for all, and writers that fetch nothing

The leaps above had been measured on a hundredth of the network. A profile of a real server at three tenths (9 servers, 4 relays, 33,000 devices, 1,800 payments a second) had them at 27% of its time:
two slow paces of eight groups each encoded every commit up to 16 times. Feeds and catch-up were 90% of the bytes that servers sent. Each row below is one run, on a network that was kept between them.

| Change, each on top of the last | Servers' ms a payment | Relays' kB | Busy and cold p99, ms |
|---|---|---|---|
| Before, after a restart | 7.4 | 67 and 72 | 374, 516 |
| One slow pace of 0.6 s, one leap for each period, and writes that don't end a doze | 5.9 to 6.4 | 58 to 69 | 204 to 239, 286 to 412 |
| A follower counts as checked when it is made | 5.3 | 28 | 184, 263 |
| A copy dozes too (a new network, and other changes beside) | 5.4 | 24 | 174, 257 |

**The second row saved almost no bytes,** which we had expected to halve. Counting subscriptions by their cause showed 2,000 in 20 s from followers that had "never heard" their source, and so were always due their check.
A phone that suspends before the answer comes, or has just finished a copy, is such a follower. Its check found it far behind, the copy went on for 3 s at each waking, and in a busy strand it never ended: 60 MB a second.
Part of the third row's gain is that the copies of an earlier overload had finished by then.

**Every device checked at the same instant.** The check was rounded to 20 minutes of the wall clock, so that a phone's radio wakes once, and that is the same moment on all 110,000. We found it by reading.
It would explain the run in which subscriptions rose sevenfold [after a server's death](scale.md#on-datagrams), but we no longer have that run's times.

**A leap is no smaller than its entries** with an idempotency key on each payment: 545 bytes an entry against 530, though a busy strand's entries hold more payments. Four indexes take random keys, and we estimate that their page splits are over half of it.
A delta that understood b-trees was not built.

**The news has an age.** At 0.6 s between messages, a flag that says "just now" would have left a strand of ten payments a second without proof of its quorum for 5% of the time, by arithmetic. With the age it is under 1%.
A phone that nobody reads now gets 1.7 messages a second from a busy strand, where it got 0.5, and a member who pays gets 1.7, where it got 4.

## Making way

At four times the peak the feed was still three quarters of all packets, and nothing slowed it: a session's smallest window is more than most feeds need. Devices whose payments were slow also stayed awake, and so began to catch up.

| Option | Result |
|---|---|
| A smaller least window for feeds | Not built. After a second, a window takes a queue that it can't cure for the path's own |
| The source skips subscribers whose round trip has grown | Not built. It has no fresh samples from a device that sends nothing |
| The device unsubscribes while its verdicts queue, unless it reads | With a doze of 10 to 20 s, and the leaders' new admission, goodput at four times the peak was 68% of the offer and the network recovered in 5 s. Before, it was 51%, and had not recovered in 15 s, at three tenths of the size. But with no news, 1,870 payments on a narrow link drew 520 probes, where the test allows 370 |
| The same, only for feeds of over 4 kB a message | 380 to 400 probes in two runs of four |
| **The same, but the source goes on sending news** | Kept. The test passes six runs of six |

All of this puts bytes off, and saves few. A run of minutes flatters it: no device comes to its idle check in the first ten.
