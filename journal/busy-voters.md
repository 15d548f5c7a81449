# Busy is not away

**The problem.** No audit of Tallyfield at full size [was clean](whole-network.md#the-answer). When 11,500 devices read at once, they gather at the slowest hosts. Those dropped probes and handshakes in silence, and after 4 s a device said `no_quorum`, which sends its user to look for a dead server.

Reading the code showed a second fault. A probe waited at the door for up to 4 s, but its device asks again after 1.5 s. So a host that was behind held two or three probes of each reader, and could answer them all.

**The decision.** A node says what it turns away, and the reader who has waited longest goes first.

- The door keeps a probe for 1.5 s, and then answers `Busy`, without opening the strand.
- A call that has waited a second for its handshake, or finds no room, gets six bytes that say the same.
- While busy voters and those that answer make a majority, a read goes on for up to 15 s, and nothing is looked up at the relays. What fails then fails as `overloaded`. A write waits no longer than before.
- A probe says how long its reader has waited, and the door serves by that.

A voter is believed to be busy for 4 s, so a request that begins in an outage gets `no_quorum` as soon as ever.

| Option | Why not, or why |
|---|---|
| Take a probe's acknowledgement for a sign of a busy voter | It needs no new message. But a node also acknowledges for a strand that it has halted or can't open, and that outage would be called an overload. Not built |
| Only change the error | A crowd's reads would still fail, though the hosts can serve them all within seconds. Not built |
| A reader keeps its place in one line | The host can't tell who has given up, so in a lasting overload it would answer only those. Not built |
| The newest first (8946a050) | Some are served in time, but chance decides who, and among 432,664 reads some lose three times. It remains the rule within one rank |
| **The probe carries its age** | Only devices that have just asked are answered, and the host remembers nobody. In a model of 300 readers who need 9 s in all, none waits 15 s |

**What it costs.** A member can claim to have waited, and so pass other readers. A review shut out all of them that way, so the lowest rank now gets one turn in four. The answer to a call can't be authenticated without the very work that it saves, so a relay can make an outage look like an overload. That also holds up `recover`, until the admin names the voters as lost.
A host whose socket overflows [has its relays speak for it](bugs/swamped-host-passes-for-dead.md). One that gets no processor time at all is still silent.

## Handshakes took the core

On one core, the worker that answers calls never waits, so it kept the core for 10 ms at a time, where the loop gives it up after 2. It also took calls in order, from a line of 1,024.
Now it lets the loop have a turn after every four calls, and of a standing line takes the newest first, as the door does.

`payday --scale 0.02` offered 250 payments a second to hosts that got about a fifth of a core each, on a busy machine. Goodput was 4 a second before, and 239 after.
Those are single runs, the machine's other load differed, and the second also [confirms outlines by probe](payday.md). So they show only that the collapse can be had, and wasn't had again.

## At full size

[Tallyfield's crowd](whole-network.md#the-third-answer) had 292 and 140 reads fail, against 889 for an earlier build on the same machines. But most of the first run's were still `no_quorum`, since the busiest hosts' sockets overflowed.
The limit on handshakes may also have slowed the recovery from a restart. [Payday's crowd](payday.md#with-room-the-whole-peak), which is a third as large, had a clean audit in one run of two, and no `no_quorum` in the other.
