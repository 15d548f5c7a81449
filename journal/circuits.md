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

The target was 200,000 messages a second to and from servers, and one core carries about a third of that. In a profile of the saturated relay, 68% of the time was the kernel's: 52% sending and 16% receiving.
Each message to a device is a packet to another address, which neither batched calls nor segmentation offload can merge. With no cost of our own, the core would so carry about 100,000, as the prototype did.
We tried batched reads and writes, several frames in each packet to a server, and larger read batches, of which the last gained nothing. Going further means leaving the socket API, as AF_XDP does, which needs root and suitable drivers on a volunteer's machine.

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
- The transport's code grew, from 8,000 lines to about 9,800 with the operator's tools, where we had hoped to shrink it. It drops 68 modules from `go.mod`.
