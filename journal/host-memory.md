# A host's memory, by its work

## The problem

[At full size](where-the-time-goes-at-full-size.md) a host was resident at 5.9 GB, with 1.75 alive, against a target of 1.5 in all. Heap profiles of two **scaled-down** networks, at b93fcbfe, showed whose that was:

| One host's live heap, in MB; thousands of objects | `tallyfield --scale .03`: 760 strands, 3,850 devices | `payday --scale .01 --load 4`: 501 strands, about 12,000 devices |
|---|---|---|
| All, but for the ballast | 190; 597 | 151; 442 |
| Sessions and peers | About 33; 130 | About 92; 220 |
| Pages | 63; 27 | 12 |
| Rosters | About 12; 130 | About 6; 35 |
| Open strands | About 14; 170 | About 4; 50. Most were dormant |
| The mesh's directory | | 2; 29 |

Outside the heap, a SQLite connection that rests takes 450 kB, and there is one for each schema that the host has lately led: 140 there, and so about 1,100 at full size.
The rest of what is resident is garbage, [in proportion to what is scanned](garbage-collector.md#collections-that-hold-nobody-up). So a byte with pointers costs four, and a page costs one.

## What was changed

| Change | Gain, by itself |
|---|---|
| A roster's rows are packed in blocks (8a9a0465) | About 12 MB to 3.3, and 130,000 objects to about 7,000. A join copies one block, and a dormant strand needs no second form |
| An outline's digest is checked from an index (the same) | 1,390 µs to 47, with 2,000 devices. With 20, 37 to 23, though no index is kept for so few |
| Members of one strand share their entry in the directory (e9169cd1) | Two objects for each such member to none. It does nothing for a device in several of a host's strands |
| A lingering strand drops the old versions of pages that it has changed (68a16d19) | At most the 8 MB that such pages took. Not measured alone |
| A follower forgets a probe when it lapses | It had kept every member's last, up to 1,024 a strand, until an election: about 3 MB after 100 s, and growing |
| All strands share one bound on changed pages | None in these runs. Eight strands of 12 MB now hold under 40 MB where memory is short. Each could hold 32 |

With the first four and the early collections, three hosts of that Tallyfield were resident at 1,458 MB, against 1,936. **That is one run each, and not like for like:** the first had just formed its network, the second opened it from the disk, and other work had landed between.

`idle --strands 3000 --rest 45s`, once each, with b93fcbfe first: hosts that were started on their data took 136 and 120 MB. **Hosts that had just made their strands took 323 and 388,** and later 257 and 289.
That loss was not traced. The early collections are polled for, and so may let more garbage gather among strands that are opening.

## Wrong guesses, and what lost

- **The first blocks were scanned row by row.** A lookup seemed too rare to matter. But a feed asks after every subscriber at every push, and that took 2.3% of a host's time. A list of tags at the head of each block took a lookup among 2,000 from 960 ns to 310.
- **One buffer for a whole roster** would have been simpler. But any name that is kept from it would keep all of it, and a market that is filling makes a new one at each join.
- **A block begins at a key whose hash says so,** and not when the last is full. So a roster that was refreshed is deeply equal to one that was loaded, which tests rely on.
- **Fewer open strands.** Under these loads nearly every strand is paid within its five minutes of lingering. Folding sooner costs a checkpoint and an opening on three hosts, which is more than the payment.
- **Smaller open strands.** A census found about 330 objects in each, mostly closures, and no part above a tenth.

## A second reading

**Loading a roster had become quadratic,** since each row copied the list of blocks. With 10,000 members and devices it made 292 MB of garbage in about 0.76 s, on a busy machine. Rows are now gathered and packed once: 27 MB, and about 0.19 s.

Reading found no fault in the slot's phases, the pages that linger, the bound on changed pages or the shared ties. A new test has folding meet panics, reopening, health checks, payments and stopping at one instant.
It found no illegal step, no race and no lost commit. It erases no strand.

## What is left

By extrapolation a full-size host of Tallyfield will be resident at 2 to 2.5 GB: about 0.8 alive, as much again in garbage, and 0.5 of connections. **That misses 1.5.** Each of the last two can be traded for processor time, which is scarcer.
Under a limit the host makes that trade by itself.

Three costs of a commit were looked at and left:

- Compiled statements are kept for as many schemas as an eighth of the memory allows. A connection is counted at about 1.7 times what it takes, so a truer count would keep more of them, for more memory.
- Each run of a device still adds a session's row for good. Any verdict may be asked for years later, and a device that numbered on from its last run would need a sync before its first payment. It costs at most 0.06 ms.
- Checkpoints take no turn in the loop's budget. One can't be held across their syncs, and one that is given straight back would count nothing.

## A second census

`payday --scale 0.004 --load 2`, with an allocation sampled every 2 kB, gave these for each of a host's 201 open strands. One of those was a market of 2,000.

| kB | |
|--:|---|
| 63 | Changed pages, and those kept for reading. So few strands are never compacted |
| 13 | The roster |
| 11 | Peers, most of them visitors of the last seconds |
| 3 to 4 each | The mesh's directory; rendezvous records; the courier, with its fellows' answers |
| 1 to 2 each | The log's entries; decoded messages; the council; the Raft group; eleven locks; probes that have lapsed; the list of devices; the sequencer; tasks; the membership |

Payday's target needs 15 kB less for each, which is about all of the last row. **So trimming can't reach it, and nothing was changed.** A voter that only serves others has no use for a courier, an outbox or the parts that run transactions.
By an estimate from a second count, on the virtual clock, making those on first use would save up to 9 kB. That was not built.
