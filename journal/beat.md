# A busy host reads on a beat

**Decision:** while several strands are committing over long links, a host reads its socket at most every 2 ms.
That takes about 15% off a payment's cost, and adds 4 ms to its wait. **The target of 1.2 ms is still missed,** and the beat can do little for the ceiling, where packets queue anyway.

## The problem

[Two rounds of trimming](slices.md#after-the-tail-was-mended) had left the cost where it was. Yet the same build took 4.6 ms a payment at 250 a second, 2.0 at 1,550 and 1.1 at 4,300.
So much of it is paid for each waking, and not for each payment. This is `perf` on the hosts of `density --quick --strands 500 --rates 1000`, where a payment took about 1.4 ms. *Least* is [the earlier estimate](payday-hosts.md#a-payments-time), or the prototype's.

| Part | % | µs | Least | Paid for each |
|---|--:|--:|--:|---|
| The payment's SQL, its key and its session's row | 22 | 310 | 60 | Payment |
| Packing, the delta and proposing | 8 | 105 | 20 | Batch |
| Messages to strands, Raft and promises | 15 | 210 | 40 | Batch |
| Applying, and verdicts | 6 | 85 | 20 | Batch |
| Sending; receiving | 11; 6 | 155; 90 | 60; 50 | Turn, in part |
| The log's sync; the pulse's | 7; 4 | 100; 50 | 90 | Sync |
| Go's scheduler and monitor | 6 | 90 | 10 | Waking |
| Collecting | 5 | 65 | 10 | Byte allocated |
| The standard job, tickets and the rest | 10 | 140 | 20 | Second |

No function of ours has 1%. Spread over the rows, allocating takes 4.5%, Protocol Buffers 4.6% and page faults 3.1%.

## Three changes to the whole process

`strandlab tallyfield --scale 0.02 --load 8 --relays 2 --phases steady --warmup 12s --phase 15s --largest-mb 4` gives three hosts of two cores 990 payments a second.
Two runs at a time had half of a quiet machine of 32 cores each, and the pairs took turns. All that ended answered every payment.

| By itself | Hosts' ms a payment | p50, ms | p99 |
|---|---|---|---|
| As it was. A first run gave no result within its 105 s | 2.29; 2.18 | 113; 112 | 206; 227 |
| A profile-guided build | 2.25; 2.26; 2.37 | 113; 112; 113 | 211; 208; 212 |
| Huge pages for the heap | 2.23; 2.15; 2.09 | 114; 113; 112 | 231; 205; 192 |
| **Reads 2 ms apart** | **1.86; 1.88; 1.96** | 117; 116; 117 | 229; 221; 216 |

- **The profile-guided build gains nothing,** and took another six minutes of processor time to compile. We take it that inlining can't help code which waits for memory. Its profile had only about 15 s of samples.
- **Huge pages** (ea9a5169) gain about 4%, as the heap grows into a range that was marked beforehand. That is too little for [the stalls that they have caused](host-cost.md#what-failed). We didn't count how many the kernel gave.
- **Spaced reads** take about a point of the cores off both sending and the scheduler. But most of the gain is in computing, so we take it to be warmer caches.

That trial spaced every read of a host. What was kept does so only for 10 ms after two strands have written within 10 ms of each other.
So a quiet host, a phone and one busy strand never wait. Nor does a host for a second after any strand has written whose nearest voter is under 20 ms away, or once a wait has gathered 64 packets, which might soon overflow its buffer.
**That form was not timed on a quiet machine.** Only Linux has it, since elsewhere a read takes one packet.

On hosts of one core, `density` at 1,000 a second showed **no gain**: 1.35 to 1.53 ms with a beat, and 1.16 to 1.57 without, on four cores of a busy machine. The lab and the relay shared one core there, so packets may have come in bursts already.
Putting the loop's timers on the beat too made no difference in those runs, and was left out.

## Goroutines that outlast their steps

The loop kept one idle goroutine. A host of two cores has two running and some detached, so it kept starting new ones, whose stacks then grew to SQLite's depth. It now keeps eight, each for a second.
In one profile of each, growing stacks and what follows a goroutine's end fell from 4.6% of a host's time to 2.0. The machine was busy, and the second run had the beat too.

## A pin stopped its strand's recycling

Under a high load, new pages were a third of all that a host allocated, though pages are meant to be recycled. A device that catches up leaves a pin on a snapshot, which long outlasts its transfer.
That counted as a reader, so every later page of the strand went to the collector. A busy strand nearly always has such a pin. Pins are now parked, which also lets an idle strand's pages be compacted.

This is what one host allocated in 15 s of `tallyfield --scale 0.004 --load 22 --relays 1`, which offered 8,130 payments. The profiles are sampled, each row but the first is one run, and the machine was too busy for times to mean anything.

| MB | New pages | All |
|---|--:|--:|
| As it was | 123; 137 | 389; 396 |
| A parked snapshot's own pages are recycled once it is released | 142 | 437 |
| **Pins are parked** | **12** | **317** |
| Both | 4 | 238 |

The second row (941ca4e1) was our first guess, since a feed parks a snapshot for each leap. It saves only 8 MB of pages beside the third, so it was taken out again: a mistake in recycling would give wrong pages.
The rest of the last two rows' difference is not in pages, and was not traced. At the usual load, with ten times the strands, new pages were only 6% of the bytes, so this is a gain for hosts near their ceiling.

## Weighed, and left

- **The pulse's sync** stays, for [the reasons given](synced-pulse.md#can-the-second-sync-be-made-cheaper). Syncs are already shared by all strands.
- **Running the turn on the reader's goroutine** could save at most the 4% that wakings of threads take. A step that waits would take the reader with it.
- **Generated code for Protocol Buffers** could save about 3%, for thousands of lines and a second generator.
- **Remembering each device's outline** would seldom be of use on Payday, where a phone pays once in 400 s.
