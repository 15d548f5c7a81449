# Circuits on datagrams

This replaces the design in [transport.md](transport.md), which is kept for its measurements.

## The problem

The first relay ended a QUIC connection for each device and two streams for each circuit. One core carried about 5,000 messages or 550 wakings a second, and less when offered more.
It held 1.6 GB for 15,000 devices. A prototype that only forwarded sealed packets carried about 100,000 a second on the same core, as coturn does. So the cost was in the design, and no tuning would find a factor of twenty.

## What was chosen, and what else was considered

Only the first of each table was built. The others were rejected on the arguments given.

**How a device meets a relay.**

| Option | |
|---|---|
| **Noise X, one way, with the first frames beside it; then a ticket** | No round trip even for a new process, so nothing has to be kept on disk. The relay does two X25519 operations once, and opens a ticket at each later waking |
| Noise IK, and tickets on disk for a new process | Forward secrecy for the hop, but five operations at the relay, and a restored folder would repeat nonces |
| Authenticate the hop without encrypting it | Saves about 0.5 µs a packet, and shows everyone on the path who calls whom |

The price of X is that a relay's key, if stolen, reveals who talked to whom in recorded traffic. The contents have their own session.
A replayed hello brings a key back after a restart, so the relay's nonces start with a random name for its run.

**How an answer finds its way.** A reservation moves only when its address has answered a challenge, which takes a round trip: 40 ms on broadband, and the voter's answer reaches the relay after 20.
So answers are addressed to the caller's *connection*, not to its device. That also makes a frame 24 bytes shorter, and sends each of two clones its own answers.

**A replayed call.** WireGuard refuses a handshake whose timestamp isn't the newest, which would lock out a phone whose clock was set back. Here such a call is answered, but delivers nothing and displaces
no session until the caller has used the keys. A wrong clock costs one round trip.

**Renewing keys.** The first sketch kept one conversation per peer and changed keys beneath it. Working through both sides calling at once, after one had restarted, showed each renewal resetting the other side's state.
A renewal is now simply a new session, with the old one finishing beside it.

**Three channels in a session.** Relays queue the classes differently, so one packet-number space would see reordering as loss, and one window would let a 10 MB value hold up a verdict.

**Rendezvous records** travel in requests that each fit a packet and are safe to repeat. A session with the relay would have reused the reliable layer, but given the relay timers and a handshake for each lookup.

**Batches.** x/net's `ReadBatch` needs its buffers held while the socket waits, which for 6,000 devices in a process is most of their memory, and it allocates an address for each packet. The two system calls are made directly.
A socket takes trains (GRO) only after it has seen one, so a phone that only pays never has 64 KB buffers.

## What bounds a relay

The target is 200,000 messages a second to and from servers. One core first carried a third of that, though it delivered 105,000 when overloaded.

**Where the difference went.** We took the relay for the limit. But 15,000 real device stacks cost the lab 60 µs a message, so on 8 cores it ran out first, and its stalls reached the relay as bursts.
Past that point every session times out together, and each resend brings a ping and its answer: 1.3 packets a message arrive in place of 0.8, and delivery falls to half. So the relay's own changes were compared on 32 cores.

The table gives the highest rate at which 99% arrived, from trials of 2 s. Each step is on top of the last, and each figure one run.

| Change | To and from servers | The relay's core at 100,000 | Packets in, out |
|---|---|---|---|
| [Replies](congestion.md#replies) draw no acknowledgement; the lab collects its garbage between trials | 112,000; under 112,000 | 0.91; 0.93 | 0.90, 0.94 |
| Trains from two packets up, not ten, and the relay always takes trains | Under 112,000 | 0.93 | 0.90, 0.94 |
| A connection's packets are gathered, and padded to a multiple of 32 bytes | 150,000; 150,000 | 0.91; 0.93 | 0.90, 0.94 |
| A busy relay reads once a millisecond | 137,000 | 0.80 | 0.81, 0.81 |

- **Replies** were measured apart on 8 cores with 4,000 devices: at 80,000 a second, 1.40 packets in and 1.34 out became 1.21 and 1.08, and capacity went from 100,000 to 120,000.
- **Trains alone gained nothing here,** since packets that differ by one byte of a varint can't share a train, and those for 30 servers lay mixed. They stay for feeds: in a small `tallyfield` a server's mean write was 3.9 packets, and four in five were full.
- **Waiting** doesn't raise capacity, since a relay that is behind never waits. It saves an eighth of the relay's time below that, and a fifth of the devices', which wake less often. It starts at 30,000 packets a second, and is 0.75 ms.
- **Cheaper sealing** was not kept. Sealing is 13% of the core. With 15,000 keys in turn, AES-GCM takes 0.45 to 0.72 µs for 450 bytes and ChaCha20-Poly1305 0.60 to 0.74, since AES's tables miss the cache. It would also need renewed keys, and 700 bytes more a connection.
- **30 ms more patience before a resend** was meant to stop the collapse. It changed nothing: 123,597 against 123,548.

**The bound.** At 110,000 a second, 66% of the core sends, 12% receives and 21% is ours. Half of the messages go to phones, each in a send of its own, which on loopback also runs the receiver's side of the kernel and wakes its thread.
With no cost of our own, the core would so carry about a quarter more than it does. Going further means leaving the socket API, as AF_XDP does, which needs root and suitable drivers on a volunteer's machine.

**Where it ended.** These are `relay-cost --trial 3s` on three seeds. The rates tried are a ladder, so a figure is a rung.

| | To and from servers | Between devices | Wakings | Delivered at five times the load |
|---|---|---|---|---|
| 32 cores, at 3305914 | 157,500; 118,100; 157,500 | 87,500; 87,500; 96,300 | 23,600 or more in all | 157%; 161%; 136% |
| 8 cores, at d9c2446 | 100,700; 101,000; 100,600 | 74,900; **none**; 74,700 | 16,900; 15,200; 22,800 | 101%; none; 102% |
| coturn 4.6.1 on those 8 cores, in turns with that | 60,000; 75,000; 75,000, and 83,000 at most when overloaded | | | |
| The same 8 cores before these changes, two runs | 89,900; 82,300 | 60,000; 54,900 | 20,100; 13,500 | 97%; 131% |

So the relay carries 1.3 to 1.7 times what coturn does, and not twice. Coturn had a lighter load: one-way messages to 16 sockets, with no sealing or acknowledgements.
The run with no rate between devices is how [the budget's livelock](congestion.md#a-collapse-at-twice-the-peak) was found.

**Against the first release,** in turns on 8 cores, at d9c2446. Each cell has three seeds.

| | ae54dc6 | Now |
|---|---|---|
| `hammer --fee --duration 10s`, p99 in ms | 123; 123; 123 | 110; 111; 110 |
| `sizes --chores join --megabytes 300`, MB/s | 243; 238; 237 | 289; 301; 319 |
| `peak --duration 5s`, 40 clients | 9,794; 8,246; 9,866 | **7,896; 6,040; 7,822** |
| The same, 256 clients | 15,126; 13,444; 15,101 | **13,463**; 14,533; **14,203** |
| 40 clients again, at 00c3875, with the new one first | 11,412; 9,458; 12,038 | 11,554; 9,461; **9,450** |

We took the gap in `peak` for a regression, and a search of the commits seemed to find it twice: 4012281 gave 6,900 and 7,200. In another order the same program gave 12,100 twice.
So this machine swings by more than the gap, and `peak` is not shown to be either worse or level.

**In the whole network** the transport is a small part of a payment's bytes. At a twenty-fifth of full size, before the feed was slowed, servers sent 38 packets for each payment, of which 31 were feeds and pages and 2 acknowledgements. Headers were about a tenth of the bytes.

## Wrong guesses

- **Following the peer's route.** A side that moved asked the other to follow, and a resend asked too. Following caused a resend. So when both moved at once they swapped relays every round trip, for ever:
  26 moves a second and 80% of bytes resent, in 3 of 28 seeded pulses. Following no longer asks anything, and the caller wins a tie (7b4c610).
- **Status replies that skip the cap's queue.** We feared that devices would leave a busy relay. But then a relay that could carry nothing still looked well. They now wait as any live frame does, and fair queueing serves them first.
- **Asking only a sleeping phone's first relay,** to save packets. After three relays restarted in turn it was at its third, and unreachable for over 5 s.
- **Judging the relay at the next timeout.** The second timeout came 8 ms before the ping was overdue, so two hubs took 500 ms to leave a silent relay. With a timer at the ping's own deadline it is under 400.
- **Pinning a relay to a machine's last core,** in the lab. That core served the network's interrupts. The relay showed 0.45 of a core and lost a third of its packets at the socket, and we first blamed the garbage collector.

## What was lost

- A relay with no `--bandwidth` no longer knows that its own uplink is full, since it gets no acknowledgements. [congestion.md](congestion.md) has what stands in for that.
- Every sparse message draws an acknowledgement, where a receiver used to stay silent for 20 s. `Unhurried` messages win most of that back.
- Direct paths over TCP, and other libp2p clients.
- The transport's code grew, from 8,000 lines to over 10,000 with the operator's tools, where we had hoped to shrink it. It drops 68 modules from `go.mod`.
  A search for mechanisms to delete found three: records that span packets, the list of a relay's ended runs, and copies of chunks in later packets. That was about 170 lines. The others that we tried to remove [were needed](congestion.md#two-servers-behind-a-flooded-relay).
