# Homing

When a relay with 15,000 reservations dies, its devices must spread evenly, be found again, and not crush the survivors.

**Ranking by hash.** go-libp2p's AutoRelay shuns a relay for an hour after one failure, and in static mode reserves at every relay. Choosing the nearest relay, as Tailscale and iroh do,
needs a directory to say who went where. With weighted rendezvous hashing the caller works it out. The cost is that a device's home may be far away.

A device keeps wanting every relay that it passed over, and so drifts back when one returns. Otherwise a few failures would leave devices far down their lists, where nobody looks.

**The heartbeat is the jitter.** An early trial sent herds at one relay core:

| Arrivals | All reserved after | Failed attempts |
|---|---|---|
| 1,365 at once (an eleventh of 15,000) | 6.0 s | 405 |
| The same over 10 s | 10.0 s | 0 |
| 15,000 at once | 66 s | 32,604 |

It suggested a 5 s keep-alive and 10 s of jitter. But devices that ping every 15 s, each at its own phase, notice a silent relay spread over 15 s anyway. That gives the same
18 s or so in the worst case for a third of the radio wake-ups, and a device with traffic doesn't wait at all. A killed relay looks the same over UDP.

A ping and its answer cost about 205 bytes, so 1.2 MB a day for each relay in use. The first measurement came to 17 MB a day, because it caught quic-go's path MTU probes, which ride on
each early wake-up. They are now off, which also avoids keeping a size that is wrong on the next network. A second surprise, 8 to 10 MB a day from a real node, was the tail of a payment:
the fallback session behind a direct path restarted its idle clock, and kept extra relays connected for minutes.

**Backing off by time, not by count.** A device with no home retries within 100 ms, and one that merely wants a better home can wait minutes. With one counter for both, a few quick retries
inflated the slow backoff. Each wait is now as long as the outage so far, within limits that depend on having a home.

**Standby reservations, not standby circuits.** A storage device is connected to its second relay already, so a caller needs one handshake to get there, about 100 ms.
Keeping a second circuit open to every peer would save that, against the 800 ms that it takes to notice, and would double the relays' circuits.

**Hubs.** A caller went to each voter's home, so with 30 servers on 12 relays a waking phone made four connections for one payment. A server has connections to every relay anyway, to file its records.
So one with many strands or callers reserves at them all, and says so in its handshake. Its callers use their own homes, and when that dies their next is a standby for all three voters.
Trying one's own relay without having been told would cost a round trip whenever the voter is a phone. Making all storage a hub would cost such a phone 14 MB a day.

**Clones.** The newest run of a key must win, or a restarted device would be locked out by its own ghost. The loser is told why, and leaves that relay alone for 30 s, doubling each time.
With two relays, the copies settle on one each.

**Full relays.** A caller stops after three relays deny knowing a device. A device turned away by three would be lost, so a relay that has refused anyone lately says so, and doesn't count.
