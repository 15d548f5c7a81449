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

Telling the relay its cap would have made the test pass, and would have tested something else. Shrinking below a packet on loss alone starved a link with 20% random loss (20 kB took over 10 s), so that needs a queue as well.

## Jitter

Bulk stops growing at 3 ms of queue, because at 5 ms a tenth of payments beside it waited over 10 ms. With up to 20 ms of random delay each way it then crawled.

| On a 6 MB/s link | Bytes a second |
|---|---|
| As it was | 39,000 |
| A delay that the smallest window doesn't cure is allowed for, as noise | 256,000 |
| And a packet that arrives after being taken for lost widens the allowance for reordering | 5,370,000 |

We had blamed the delay. Most of it was packets overtaking one another.

## Loss on a radio

Mirroring sent every small message twice, by two paths, and never switched off. Its replacement adds no packet: for 30 s after a loss, and only while there is no queue, a packet that is leaving anyway carries one more copy of each urgent chunk in flight.
Ten payments a second on the mobile profile, whose floor is 170 ms, on the virtual clock:

| | p99 | The phone's packets | Its bytes |
|---|---|---|---|
| Resends alone | 311 ms | 6,727 | 2.4 MB |
| With copies | 219–227 ms | 6,711 | 3.9 MB |

It does nothing for a phone's first packet after waking, which has no later one to ride in.
