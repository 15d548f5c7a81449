# Large messages: our own sender, or QUIC inside a session

A session needs acknowledgements and resends for payments anyway. The question was whether catch-up should use the same sender, or leave congestion control to a library that others have tuned for years.
So the other candidate was built: one quic-go (v0.64.1) stream for the bulk lane, whose packets ride in a session's signals, through the same relay and in the same class. Commit `853e65f` has it and the contest, and `358e1e3` removes both.

**Our own sender stays.** It is as fast or faster on every link, adds a fifth of the delay at a capped one, and takes a third of the processor time.

## The contest

Storage sends 32 KB messages to a phone through a relay, as fast as it can for 20 s, while the phone asks for an echo every 50 ms in place of a payment. The links are simulated, on the virtual clock, with a buffer of 50 ms at each cap.
Each figure is the worst of three seeds. Delays are the median and the 99th percentile, in ms.

QUIC's packets can't be under 1,200 bytes, and a session's packet has room for 1,123. So on a path with an MTU of 1,280 each goes in two halves, which doubles the packets and their loss. To be fair to it,
"wide" is the same code with every datagram 80 bytes larger, where they fit whole.

| Link | Echo alone | Own | QUIC | QUIC, wide |
|---|---|---|---|---|
| Mobile: 110 ms, 1% loss, 100 Mbit | 110, 160 | **10.2 MB/s**; 115, 161 | 0.13 MB/s; 110, 160 | 0.19 MB/s; 110, 160 |
| The same with 10 ms of jitter, which reorders | 110, 166 | **2.1 MB/s**; 111, 855 | 0.15 MB/s; 111, 161 | 0.18 MB/s; 111, 162 |
| 10 Mbit, 60 ms | 61, 61 | 1.11 MB/s; **68, 77** | 1.02 MB/s; 96, 111 | 1.11 MB/s; 95, 263 |
| 100 Mbit, 60 ms | 60, 60 | 11.0 MB/s; **65, 74** | 10.2 MB/s; 90, 110 | 11.0 MB/s; 90, 110 |
| A relay capped at 20 Mbit | 60, 60 | 2.21 MB/s; 62, 62 | 1.92 MB/s; 61, 61 | 2.06 MB/s; 61, 61 |

On loopback, with real sockets, both devices and the relay ran in one process, three times each for 5 s, in turn. The machine was busy with other work, so the speeds are rough. The processor time varied much less.

| | Own | QUIC | QUIC, wide |
|---|---|---|---|
| MB/s | 97 to 146 | 47 to 65 | 38 to 67 |
| Processor time a MB, in ms | 11 to 12 | 37 to 42 | 31 to 37 |
| Echo, median and 99th percentile | 3.5, 16 | 4.2, 61 | 1.9, 79 |

## Why

- **Loss.** quic-go's congestion control is Reno, with no setting for another. By Mathis's formula that gives 1.22 × 1,200 bytes / (0.11 s × √0.01), or 0.13 MB/s, which is about what it did. Ours goes by queueing delay, and ignores random loss.
- **Delay.** Reno finds a cap by filling its buffer, so each payment waits behind 30 ms of catch-up. Only at a relay's own cap, where classes have separate queues, does that not matter.
- **Processor.** Each byte is sealed a third time, and each packet crosses goroutines and takes the device's lock by itself. A tighter fit might recover some of this, but not the first two.

The halving was expected to be QUIC's main handicap. It isn't: wide packets gain 7 to 8% at a cap, and leave the lossy link 50 times slower.

## Where ours is weak

Heavy reordering is the one place where QUIC treats payments better, because it hardly sends. With each packet delayed at random by up to 10 ms, our speed varies from 2.1 to 7.8 MB/s by seed, and one payment in a hundred takes 0.6 to 0.9 s.
A likely cause is that every packet out of turn draws an acknowledgement at once, and thousands of those a second overtake the payment. Two experiments, each by itself:

| Change | 99th percentile, by seed |
|---|---|
| None | 855, 746, 609 |
| The receiver remembers 256 ranges, not 32 | 821, 657, 482 |
| The relay takes packets that more than 64 others have overtaken | 483, 356, 250 |

Neither is a cure, and the second as tried also let repeats through, so neither was kept. A radio's link layer mostly delivers in order, so this link is harsher than a real one.
The next things to try are a limit on how often a gap is reported, and a wider window at the relay.
