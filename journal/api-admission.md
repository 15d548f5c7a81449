# Admission at a device's own API

A device on one core, offered twice what it could do over HTTP, fell to 4% of its capacity. And 16,384 idle connections, which a client's pool leaves after such a burst, locked everyone out.

## Where the queue is

Not in any handler. Go reads ready sockets in turn, so with 19,000 of them a turn takes seconds, and the node's own socket, on which verdicts arrive, gets one turn like any other.
The commit client then sees seconds of delay, shrinks its window, and refuses nearly everything, after the request has been parsed and encoded. A limit on requests in flight can't tell that from a slow network.

What does show it is a byte sent through a pipe, which waits in the same queue.

The runs are open loop: JSON payments from up to 19,000 connections that ignore `Retry-After`, on a quiet 32-core machine with the device pinned to one core. Capacity, with 400 in flight, was 7,400 to 10,100 a second.
The figures are payments a second over 4 s, once the overload had lasted 4 or 8.

| Version | Twice the load | Ten times |
|---|---|---|
| No admission | 140–450 | 280–2,300 |
| Refuse while the byte has been out for 100 ms (681febf) | 13–1,270 | 80–1,750 |
| Rounds that each start 48 requests, as first written | 60–500 | 360–610 |
| The same, with two pipes (df670f5), and refusals answered at once | 400 | 80–490 |
| **The same, with 16 refusals a round** | 4,900–7,100, or 52–80% | 5,200–7,700, or 52–76% |

- The first design let the turn grow to 100 ms and more, so verdicts still came late.
- The second did nothing at all, and we lost a run to that. The goroutine that wrote the byte read it straight back, without ever waiting in the poller, so a round took no time. Two pipes now take turns.
- **Refusing is what costs.** With every refusal answered at once, the core did 16,000 to 20,000 of them a second and almost nothing else. We had guessed a quarter of a payment for each; it is nearer a half.

So goodput and prompt refusals can't both be had from a client that won't hold back. Nine refusals for each payment would have to cost 3% of one each, which is less than the two system calls. We chose goodput:
those that are served have a median wait of 20 to 120 ms, and the rest wait seconds for their refusal, or time out.

**The targets of 90% and 75% are missed.** About a seventh of each round goes to refusals. We believe that the rest of the loss is connections that time out and are opened again, and the collector's work on 16,000 stacks; memory reaches 650 MB.
Accepting more slowly once 512 requests are held gave 2,700–4,000 payments a second against 2,400–2,700, side by side on a crowded machine, and no less memory. But `strandlab overload` then
gave only 33% and 27% there, and it was never measured on a quiet machine, so it was taken out again. Without it, on a quiet one, that scenario gave 68% and 31%, and had not recovered after 15 s.
Its payers hang up after 2 s, and a request that waited in the kernel's backlog is still run after its caller has gone.
The next thing to try is a refusal written by the listener, before package http has seen the request.

## A gate before package http

**Two wrong answers** came of the design above. It took one connection a round, so the rest waited in the kernel's backlog. A client whose dial timed out there said that no node was running, which the lab counted as `internal`.
And a request that did get out of the backlog was committed though its client had closed the connection seconds before: package http notices that only in the background. Every connection is now taken at once,
and a peek at the socket precedes every start.

The gate reads a request's head itself, and refuses with a reply made in advance. Strands have a line each. A key that comes back before its time gets no place in one, or two thirds of those served would be repeats that are already late.

These are single runs of `strandlab overload --bottlenecks device --capacity 1800`, with pulses of 6 to 10 s. Each row adds to the last.

| Version | Goodput at 2 and 10 times | The quiet strand | Memory | Recovery |
|---|---|--:|--:|---|
| Before, with its own capacity | 44%, 16% | | 1.5 | Over 15 s |
| The gate, with 4 refusals for each start (b779301) | 24%, 12% | 40% | 1.4 | Over 15 s |
| New connections displace starts, dead ones are closed unread, no keepalive, 8 refusals for each start | 29%, 17% | 99% | 2.4 | 4 to 5 s |
| No goroutine for a request that waits, and refusals when they are due: with 6 more for each start | 38%, 33% | 96% | 2.1 | 5 s |
| The same, with 2 more | 36%, 36% | 99% | 2.0 | Over 6 s |
| The same, with a third of one | 16%, 8% | 55% | 1.6 | Over 8 s |

We kept 4 more, which on three seeds gave [38 to 48% at both loads](overload-recovery.md#where-it-stands). With the profiler on and the host busy, one run still fell to a tenth.

The second row collapsed through its backlog. It took 2,000 connections a second from a queue of 4,096, so each was 2 s old, and four starts in five went to clients that had left.
The last shows that leaving refusals to the last moment doesn't pay: some then come too late, and each of those costs a connection.

**The targets can't be met against this client.** A program that does nothing else measured, on 4,000 loopback connections of the same machine:

| | Processor time |
|---|--:|
| Reading a request | 4 to 5 µs |
| Writing a reply | 16 to 22 µs |
| Taking a connection with Go's default keepalive, and closing it | 54 and 19 µs |
| A whole payment, in the node | 140 to 160 µs |

We had expected a write to take 5. So the three refusals of one impatient payer cost half as much as serving it. At twice the capacity, refusing everyone would take the whole core, and at ten times five cores.
The lab's 8,000 payments in flight must each be answered within 2 s, or they come back as new connections, and that alone is 40% of the core.

| Other option | Why not |
|---|---|
| Leave the excess in the kernel, and serve the open connections | It costs nothing, but nearly half of those served are repeats, so goodput is about 55% by arithmetic. Nobody is told anything, and a quiet strand or `status` is locked out alike |
| Stop listening, so that the kernel refuses | Free and prompt. But to every client it says that no node is running |
| Have our own HTTP client hold back when it is refused | It would meet every target, and help only the lab: applications use libSQL's clients, or embed the node, where the window does just this |

## Idle connections

Closing the longest idle from 8,192 open was wrong: under overload a connection that has a request waiting still looks idle, and up to 40,000 requests in 4 s were cut off. They are now closed only within 64 of the limit.
