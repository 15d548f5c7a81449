# Lossy links

## Echoes: a payment that doesn't wait for a lost packet

On the mobile profile a woken phone's payment has a floor of 280 ms, and its p99 was 457 to 512 against a target of 450. Six packets cross the radio on its critical path:
two probes, two answers, the payment and its verdict. At 1% each, one payment in twenty loses one, so the p99 is the floor plus one resend, whatever else is done.
A resend waits for a round trip, four times its variation and the receiver's delay in acknowledging, which is 140 to 165 ms.

| Option | Why not, or why |
|---|---|
| Ask for an acknowledgement at once, and resend 25 ms sooner | Not built. It would leave the p99 at about 430, and a warm payment with one loss and a stalled feed still over its target |
| Send the payment with the probe | The floor would be 170, but silence could no longer be answered with a final `no_quorum` |
| Copies in packets that leave anyway | [Built earlier](congestion.md#loss-on-a-radio). A phone that has just woken has seen no loss, and sends no later packet |
| **The same packet again, 4 ms later** | Its receiver drops it unread, and its loss leaves no gap, so nothing else in the session changes |

Real meshes and a relay on the virtual clock (`go test ./internal/network/mesh -run OnAMobileLink -v`). Each request is answered after 60 ms, so the floors are 170 and 340 ms.

| | Without | With echoes |
|---|---|---|
| Ten payments a second: p99; p99.9 | 216; 375 ms | 174; 281 ms |
| The phone's packets; bytes | 6,710; 3.9 MB | 10,327; 4.4 MB. It was 6.5 MB while later packets carried copies too |
| Waking, for two requests in turn: p99 | 481 ms | 345 ms |
| The phone's packets a waking | 4.2 | 6.1 |

Sending everything twice once helped a network collapse, so echoes are confined. They need a path of 80 ms or more, where a resend is too slow, which leaves broadband without any.
They stop at a queue of 50 ms or a timeout, and after 64 packets on a path that loses none. Relays drop them first. The feed has none, since it would double its bytes.
Real radios lose packets in bursts, and we have not measured whether 4 ms is far enough apart there.

## Copying, on the first transport

This is about QUIC. [circuits.md](circuits.md) says what replaced it.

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
