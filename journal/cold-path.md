# The cold path

This is about the first transport, on QUIC. [circuits.md](circuits.md) says what replaced it.

Most payments come from a phone with no socket open. The target is 300 ms on broadband, of which the commit itself takes 100, and a probe of the voters must come first.

An early trial counted device-to-relay round trips to a first answer, with the callee as far from the relay as the caller: 12.5 for go-libp2p, 9.4 for a bare swarm, and 4.2 for
QUIC end to end through a relay that checked nothing. At 40 ms each, only the last leaves room.

| Where go-libp2p waits | Here |
|---|---|
| QUIC handshake with the relay | The same: one round trip |
| Identify, and choosing the hop protocol | The protocol's name goes out with the request |
| (Showing a pass would add one) | The pass goes out with the request, and the relay holds the request until it has read the pass |
| `CONNECT`, and the callee's consent | The relay forwards what follows `CONNECT` at once |
| Choosing a security protocol, and its handshake | Noise IK. The callee's key is known, so the first flight is encrypted and carries the probe |
| Choosing a multiplexer and a stream's protocol | There is neither. Messages are framed on the circuit |

That leaves the leg's handshake and one round trip end to end: 100 ms on broadband and 190 on mobile. `BenchmarkColdCall`, 1,000 calls, 20 at a time, at load average 15:

| Profile | p50 ms | p90 | p99 | Worst |
|---|---|---|---|---|
| Broadband | 116 | 125 | 137 | 154 |
| Mobile | 201 | 211 | 453 | 570 |

The mobile tail is a lost handshake packet, which quic-go sends again after 200 ms. To give it fewer to lose, legs offer only X25519: Go's default post-quantum share splits the hello over two packets.

**The price.** A relay can replay a first flight, so only messages that are safe to repeat may ride there, and the sender must say so by choosing the early lane.

**Not done: QUIC's 0-RTT.** It would save another 40 ms, but needs tickets that outlive the app's process and a relay's restart, and would let anyone on the path replay a `CONNECT`.

**Attempts are never cancelled.** A caller tries the next relay after 250 ms. Cancelling the slower attempt looks tidy, but the callee answers on whichever session it got last, and that answer would be lost.

**Calling the sleeping was the expensive case.** In a large run a quarter of a server's processor time went on devices that had gone offline: about 25 calls for one message, each with a new handshake.
Since dbcf002 the first round asks three relays, later ones ask one, and a flight that a relay turned down is used again. That is about seven calls and one handshake.

## On the present transport

`strandlab cold` on 8 cores, as the p99 in ms of three seeds. The mobile runs had `--behind 20 --phones 10`, and the others `--phones 40`. [Echoes](lossy-links.md) took the mobile figures from 457 and 512.

| | Commit and seeds | Asleep | Voters at rest for 2 minutes | Far behind, the worst interface | The slowest join |
|---|---|---|---|---|---|
| Broadband | `4274e74`, 1521–1523 | 176, 176, 176 | 177, 178, 176 | 253, 262, 272 | 811, 827, 374 |
| Mobile | `39e21b5`, 1511–1513 | 297, 305, 321 | 296, 298, 296 | 424, 431, 432 | 1,056, 754, 1,347 |
