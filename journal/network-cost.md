# What packets cost a host and a relay

## A host

At 400 payments a second over 1,000 strands, three one-core hosts spent about 590 µs of a payment's 2,150 on the network: 250 in our code, 205 in sends and receives, and 130 in the runtime's monitor and poller.
The profile of our code is flat. Sealing is under 10 µs, and the rest is first touches of cold memory. A payment had 12 packets in and out, so **each costs about 45 µs, whatever is in it.** Fewer packets is the lever, not faster ones.

The runs are `density --strands 1000 --rates 400 --duration 15s`, with the data in memory, one each. The totals differ by less than such runs do, so only the counts show anything. The last also has a few minutes of other changes.

| For a payment, over three hosts | Packets in; out | Threads switched | µs in all |
|---|---|--:|--:|
| Before | 7.6; 4.8 | 27.4 | 2,450 |
| Raw system calls on one thread too | 7.6; 4.7 | 23.7 | 2,580 |
| And acknowledgements in verdicts, with less garbage | 7.4; 4.4 | 20.1 | 2,420 |

**Raw calls.** A node with one thread had kept ordinary calls, which wake the runtime's monitor, since only that interrupts long SQL. A timer that never fires now keeps the monitor within 20 ms.
We expected 180 µs, from a profile by process, which [overstates that thread](processor-time.md). Sampled by core it had cost 89, and still costs 91: the log's writes and the reads of pages wake it too.

**Acknowledgements in verdicts.** A request was acknowledged after 25 ms, and its verdict left after 45 and needed an acknowledgement of its own. A request to storage now allows 60 ms.
A lone payment and its verdict take two packets in place of four, and a trace of such a payment shows no bare acknowledgement until seconds later. `density` gains little, presumably since its few payers are busy enough to have shared those packets already.
The price is that the first loss on a path is found 35 ms later. For 30 s after one, the old delay holds.

**Garbage.** A small message took five allocations from end to end, and takes two.

| Not done | Why |
|---|---|
| Shorter headers | They save no time. The relay's would need a new version of its protocol, and one relay serves strands that upgrade at different times |
| Splitting the mesh's lock | The questions that strands ask most no longer take it. A host with one core has no waits for it; we didn't measure one with many |
| Holding packets back to share a call | It adds to the wait at low load |

So sockets and sessions still cost many times the prototype's 16 µs, which was at saturation, with 1.7 packets a payment. What is left are real messages: two probes and their answers for a cold strand, and four to ten between voters.

## A relay

Coturn had been measured by hand, with a lighter load. `relay-cost --coturn` now gives it the same phones, servers and checked messages. This is one run with `--devices 6000 --trial 2s`, on seven cores.

| | Messages a second | Its core at 40,000; at 90,000 |
|---|--:|---|
| Coturn 4.6.1 | 90,000, and 100,600 when overloaded | 0.57; 0.89 |
| The relay | 123,700 | 0.35; 0.68 |

**That is 1.4 times, not twice.** The lab's five cores were full at that rate, and the relay's at 0.85.
The kernel takes 79% of the relay's time, sealing 12%, and all the rest under 10%. With no cost of our own it would carry a quarter more, so we changed nothing. [Circuits](circuits.md#what-bounds-a-relay) reached the same bound.

### The roofline

We suspected the lab's full cores, and ran the same on a quiet machine of 32, from 80,000 a second. Each cell has three runs, in thousands of messages a second.

| | Sustained | Coturn in the same runs | The relay's core at 80,000 |
|---|---|---|---|
| As it is | 119; 110; 165 | 60; 100; 90 | 0.65 to 0.73 |
| Reads of 1,024 packets, 2 ms apart | 165; 120; 165 | 80; 90; 100 | 0.54 to 0.57 |

A full core of coturn delivered about 98,000, or 10.2 µs a message, so twice is 5.1. The relay's best is 5.9. By a profile at a lower rate, about 3.9 of that is the kernel's sending, 0.5 its receiving, 0.55 sealing, and 0.9 ours.
**So twice needs all of our own code to be free.** Half of the messages go to a phone each, in a send of its own, and on loopback over two fifths of a send is the receiver's side of the kernel.

Larger reads don't raise the best rate, and add up to 1.25 ms to each of a payment's four crossings. They were not kept.

The low runs are no limit of the core. In each, the packets that arrived for a message rose from 0.8 to 1.1 at 120,000 a second, which the other runs carried on 0.8 of a core. That looks like [the resends after a stall](circuits.md#what-bounds-a-relay), and was not traced.
