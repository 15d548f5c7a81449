# What a feed costs

With 110,000 devices at 6,000 payments a second, the feed was 33 kB of each payment at the relays, against a target of 14 kB in all. Devices spent 16.6 ms on each, against 4.
A third of the payments go to strands with up to 150 devices, so the average payment is delivered some 45 times.

Figures below are from `strandlab tallyfield --scale 0.01 --phases steady --without sizes --relays 3`, where a device's share of idle work is far higher than at full size,
and from `go test ./internal/replica -run x -bench Follow -cpu 1`.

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

So a phone that wakes, makes one write and reads nothing no longer subscribes at once. It stays behind until it is read, stays awake for 5 to 10 s, or is due its check, every 20 minutes.
That puts bytes off more than it saves them, and a run of a few minutes overstates the gain. The saving comes only when the longer gap is filled by pages, which merge it.
The price is that such a phone, read offline afterwards, lacks its own payment, and says so.
