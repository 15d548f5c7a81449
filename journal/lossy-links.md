# Copying over a lossy link

This is about the first transport, on QUIC. [circuits.md](circuits.md) says what replaced it.

**The problem.** On the mobile profile a copy moved 100 to 250 kB/s, so a gigabyte took hours. That is what a window that takes each loss for congestion allows:
1.22 packets of 1,245 bytes, over 80 ms and the root of 1%, is 190 kB/s. The limit is on the hop from the relay to the phone, and no change to catch-up's own window can lift it.

**The decision.** A device that has received 256 KiB of bulk over a lossy link moves that session to a TCP connection of its own, to the same relay. The relay asks its kernel for BBR (943cdea).

| Option | Result |
|---|---|
| Another controller in quic-go | It has no way to choose one, at 0.64 or 0.66. A fork would have to follow every security fix |
| All three donors at once, through three relays | Not built. Three times the rate at best, and nothing for a strand with one relay |
| Many QUIC connections | Not built. Ten for ten times the rate, where a relay allows a device four |
| Everything over TCP, as behind a `tcp-only` NAT | 1.9 MB/s, against 0.2 side by side. This was the experiment that decided it, but a payment would wait for every lost packet of the copy |
| **A TCP connection for bulk alone** | 2.0 to 2.4 MB/s, in three runs of 30 s |

It still yields, because the receiver's window is what limits the pages in flight. With the phone's link capped at 8 Mbit/s the copy took 73% of it, and the median payment on that same link
went from 174 ms to 182–187. Their p99 was 231–400 ms against 193–268 when calm, from only 600 payments a run on three shared cores.

These were `storm --profile mobile --phones 1 --phone-strands 1 --members 2 --busy-strands 1 --behind-mb 100 --window 30s`, changed so that the phone's strand was not the busy one, and for the cap on its link.

**What it doesn't cover.** A device sees only the loss of what it sends, so a link that loses packets in one direction is not noticed. Direct paths stay on QUIC. Without BBR on the relay we expect no gain, but didn't measure it.
We didn't find what holds it to 2 MB/s. Each loss stalls the stream for a round trip, which the receiver's window probably takes for a queue.
