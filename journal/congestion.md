# One sender, and what it took to keep a crowd from flooding a link

The session's sender began as RFC 9002's loss detection under a window that goes by delay. Alone on a link it worked at once: 5.7 MB/s of a 6 MB/s link with 110 ms and 1% loss, where QUIC's Reno had managed 0.2.
Everything below came from crowds.

## A collapse while forming 25,000 strands

110,000 devices joined through twelve relays on six machines, whose network carries about 130,000 packets a second through each. Joins fell from 4,000 a second to 660.
Of 1,207 MB that the servers sent in ten seconds, 760 were resends, and sessions changed route 244,000 times.

We first suspected that the feed was resubscribing. Counters of resent bytes and of routes showed otherwise.

| Cause | Change | Effect |
|---|---|---|
| Each change of route sent the whole window again | One packet goes, and its acknowledgement shows what else was lost | With the next two and a quarter as many joins at once, resends fell from 63% of bytes to 2%. They were not measured apart |
| A session that hears nothing can't learn that the path has become slow | It resends no sooner than the relay's latest ping allows | |
| Windows started at 32 packets and never fell below 8 | 16, and down to one | |
| Both sides swapping relays | See [circuits.md](circuits.md#wrong-guesses) | |
| Devices took loss for a firewall, and dialled TCP | Only after 5 s of total silence, if UDP has ever worked | TLS had been 16% of a relay's time |
| Each stall was probed from both ends, at every timeout | A server leaves it to the phone, and probes back off | With twelve relay machines in place of six, 432,664 first reads took 13 s with no failure, against 60 s and 1,882 |

## A collapse at twice the peak

At 12,000 payments a second nothing was answered, and nothing afterwards at 6,000. The servers were sending 150,000 packets a second and the phones about 700,000: pings, probes and resends, each reasonable alone.

Each device now has **one budget** for all three: 16 at once, one a second, and a tenth of one for each acknowledgement. A relay whose socket has a standing queue drops phones' packets unread and keeps storage's.
In the same run each relay was also given a core that served no interrupts, so the gains can't be told apart: 84% were answered at 12,000, in place of 47%, and 91% afterwards, in place of none.

**The budget had a livelock.** After an overload in `relay-cost`, about 1% of devices never recovered. A device had missed a ping, so its relay was suspect, so its session held its resends and probed in their place.
The probes took each second's one retry before the next ping could, and their echoes kept the session from giving up. A relay that has been heard since the last ping is now pinged again whatever the budget says.
We first blamed small windows, which were a second cause. Printing one stuck device's state, on the virtual clock, showed this one.
A fault run then found the same starvation with a silent relay: a device with only TCP never dialled again. So a ping also goes once it has waited 2 s for the budget.

## Two servers behind a flooded relay

A test has 64 phones push 30 kB each through a relay whose uplink carries 250 kB/s, and which hasn't been told so. Two hubs must pass 20 kB within a second. The old relay could order its own sending. This one can't.

| Attempt, each on top of the last | Took | Over a second |
|---|---|---|
| As first written | 3.9 s | All |
| A `quorum` class at the relay | 3.0–6.3 s | All: with no cap it has no queue to order |
| Loss may shrink a window to one packet; a quorum's keeps 16 | 2.6–4.7 s | All |
| A quorum backs off more slowly | 1.4–4.2 s | All |
| Windows below one packet, paced | 1.9–4.7 s | All |
| **No bursts after a loss** | | 5 of 20. A full queue takes only a burst's first packet, so the hubs had been losing 80% where the crowd lost 30 |
| Several packets after a quorum's timeout | | 16 of 100 |
| A quorum window of 32 | | 45 of 100, and withdrawn |
| After a loss, a quorum has each packet acknowledged at once | | 4 of 100 |
| And resends after half a round trip | | 1 of 200 |

Later we took each of the quorum's special rules out again, in the hope of deleting it. All were needed. These are the median and the slowest of 240 runs, in ms:

| As it was | No prompt acknowledgements or early resends | One packet after a timeout | The usual backoff | Half the backoff | 16 packets after a timeout, not 8 |
|---|---|---|---|---|---|
| 614; 1,228 | 834; 1,672 | 718; 1,354 | 624; 7,167 | 606; 939 | 534; 1,129 |

With the last two, both kept, 2 runs of 720 took over a second.

Telling the relay its cap would have made the test pass, and would have tested something else. Shrinking below a packet on loss alone starved a link with 20% random loss (20 kB took over 10 s), so that needs a queue as well.

## Jitter

Bulk stops growing at 3 ms of queue, because at 5 ms a tenth of payments beside it waited over 10 ms. With up to 20 ms of random delay each way it then crawled.

| On a 6 MB/s link | Bytes a second |
|---|---|
| As it was | 39,000 |
| A delay that the smallest window doesn't cure is allowed for, as noise | 256,000 |
| And a packet that arrives after being taken for lost widens the allowance for reordering | 5,370,000 |

We had blamed the delay. Most of it was packets overtaking one another.

## Several transfers on one link

Five transfers on a 4 Mbit link delayed live traffic by 150 ms. Each window stopped shrinking at four packets, which together overfilled the path. Each then took that queue for the path's own delay, allowed for it, and grew.
Faster links had a second fault: a cut left half the queue, so a later flow never saw the true round trip, and took most of the link.

The runs are on the virtual clock: one uplink with 50 ms of buffer, flows that start a second apart, and then 20 s beside an echo. Each figure is one run, and the steps are each on top of the last.

| The echo's added p99, in ms | 4 Mbit, 5 flows | 16 Mbit, 3 | 50 Mbit, 3 | 10 Mbit, 200 ms, 1 | MB/s of 6 under 20 ms of jitter |
|---|---|---|---|---|---|
| As it was | 150 | 15 | 13 | 34 | 5.4 |
| A window down to one packet, sent at an even pace; a cut that empties the queue; growth by the root of the size; jitter measured from sample to sample | 17 | 10 | 11 | 50 | **0.36** |
| Twice the jitter is allowed, and growth is slow only near the size that last queued | 22 | 8 | 5 | 50 | 5.3 |
| Growth may add 6 ms of queue a round at most, and slow start keeps its bursts | 22 | 9 | 5 | 32 | 5.3 |
| Not kept: a deeper cut and twice the growth, for quicker fairness | 37 | 14 | 8 | 147 | 5.2 |

Bulk has 87 to 90% of those links, of which headers leave 92. At 50 Mbit the flows' shares of the mean went from 0.23–2.55 to between 0.6 and 1.6, and with 2 ms of jitter the use of the link from 53% to 86%.
At 16 Mbit they are 0.7 to 1.4, no better than before: shares even out over about 15 s, and making that quicker cost delay. As kept, the 4 Mbit link adds 20 ms, which is 1.33 times a round trip of 60 ms and 1.2 times a commit's 100.

Still weak: a transfer's slow start fills the buffer once, for a round trip or two. And three flows under 10 ms of jitter that reorders use only 42% of the link, where they used 52% and delayed the echo by 145 ms.

The new growth was first applied to urgent windows too. After an overload had shrunk them below a packet, 1% of messages then missed their second for a long while. No test had a window that small, and `relay-cost` found it.
The change also hid a quorum's smallest window, of 16 packets, from the rule that blames the path for a delay. Between busy servers it then stayed at 16, and carried 76 messages of 500.

**Busy machines.** Fault runs on loopback then copied at 1.2 MB/s. A round trip there is 0.2 ms, so every wait for a processor looked like a queue, and halved the window. Two real sockets on two crowded cores didn't show it (47 MB/s), but delays that come in spells did, on the virtual clock.

| Spells of 20 ms, with a mean delay of 3 ms each way | MB/s of 10 | Echo's added p95 on a real bottleneck, 10 Mbit and 2 ms |
|---|---|---|
| Before bulk was paced | 2.7 | |
| Paced | 1.0 | 6 ms |
| Faster growth on short paths | 8.5 | 30 ms |
| **No path counts as shorter than 6 ms** | 6.5 | 9 ms |

The last was kept, with 8 ms. It changes nothing on a longer path.

## Replies

A question, its answer and the answer's acknowledgement were three packets. But the answer carries the question's acknowledgement, so if it is lost the asker times out and says so, and no sooner than the answerer could have.
A message marked `Reply` therefore lets its acknowledgement wait for the next packet. Between devices that took a relay from 1.5 packets a message to 1.0.

It is the caller who marks it. Inferring it from timing would also catch a payment sent just after a verdict, and then nobody on the phone would be timing the payment.
The first version let a reply fill a collapsed window, and the next message waited five seconds. Calls that crossed gained nothing either, since each side sent by its own session. Now both keep one.
A verdict comes too late to carry the acknowledgement of its payment, so this helps probes and fresh reads, and not the payment itself.

## Loss on a radio

Mirroring sent every small message twice, by two paths, and never switched off. Its replacement adds no packet: for 30 s after a loss, and only while there is no queue, a packet that is leaving anyway carries one more copy of each urgent chunk in flight.
Ten payments a second on the mobile profile, whose floor is 170 ms, on the virtual clock:

| | p99 | The phone's packets | Its bytes |
|---|---|---|---|
| Resends alone | 311 ms | 6,727 | 2.4 MB |
| With copies | 219–227 ms | 6,711 | 3.9 MB |

It did nothing for a phone's first packet after waking, which has no later one to ride in. [Echoes](lossy-links.md) do, and beside them the copies no longer changed the p99 (174 ms with and without), so they were removed.
