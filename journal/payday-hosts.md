# Where a Payday host's time, heap and tail go

**Decision:** a host walks its strands for its health only in spare time, keeps idle strands' pages without their zeros, and remembers what it has found in a schema.
On one seed the tail is now within its targets. **A payment's cost and the live heap still miss theirs:** 3.3 ms against 1.8, and 888 MB against 700.

## Method

`strandlab payday --slice --seed 703 --phases steady,both-die --warmup 30s --phase 45s --audit-share 0.002 --cpu-profiles DIR`, on 32 cores that ran nothing else. That seed had been [the worst](slices.md#after-the-rebuild).
A fiftieth of Payday, at twice the load, is nearly as cold and was tried first. It had a p99 of 302 ms and met none of what follows: its schemas all fit, and its walks are short.

Each build ran **once**, and they were not alternated. The last two had a patch, not kept, that counted slow payments, pressure, refusals, collections and walks in each quarter of a second.

| Build | p99 at the peak, ms | Hosts' ms a payment | Live heap, MB | A host and a relay dead: answered; p50; p99 |
|---|--:|--:|--:|---|
| 9730e335 | 1,862 | 3.7 | 1,125 | Not run |
| With the engine's and the keys' changes, and compact heads (c82e1190 to 179ff6d2) | 1,855 | 3.7 | 1,057 | 98.46%; 472; 6,001 |
| With all that is below (to 326076c0), [released grants](admission.md) and smaller open strands | **392** | **3.3** | **888** | **100%; 315; 962** |

- The second run's profile shows the gains of the first changes, and its total doesn't: all that they left alone took about a fifth longer. So machines of this kind differ by more than any one change gains.
- **The third had a bug:** a lock was never made, so no host answered its fellows' questions about health. That spared each one walk in 20 s, or about 0.02 ms a payment. It is mended, and the slice was not run again.
- The lab did not count the third run's peak as recovered, so its deaths began tainted. They took 28 s to recover, and the median grew 1.24 times. When the dead came back, the relays' links were full for 7 s.

## The tail was not the collections

The p99 was 1,862 ms for each of the three founders alike, which is no stall's shape. In the second run, 411 of the peak's 449 slow payments began within four seconds:

| Seconds into the peak | What happened |
|--:|---|
| 25.75 to 30.6 | Two hosts collect. For 2 s that makes no payment slow, and nor does a collection at 12.5 s |
| 28.25 | The lab reads the metrics, as Prometheus would. Each host walks its 10,000 strands for itself, and again for each fellow |
| 28.25 to 29 | The two that are collecting fall up to 300 ms behind, and are pressed. 65 payments are slow |
| 30.75 | The pressure ends, and with it the grants |
| 30.75 to 31.75 | The relays hold to the last grant until it lapses. They send 673 visits away, and 325 payments are slow |

So it took three things at once, and the harm came after the load had gone. The same sequence, 23 s after the deaths, began retries that kept the two relays' links full for the rest of the phase.
The last step had already been found in a smaller test, and a host now releases its grants.

The walks ran on goroutines of their own, which Go gives 10 ms at a time, as it does the loop. They now take turns in the budget, 256 strands at a time.
One walk answers every fellow that asks within a millisecond for each strand, or 10 s at most. With eleven fellows those answers had been 3.4% of a full-size Tallyfield host's time.
The price is that a large host may learn 10 s later that a running fellow has dropped one strand. The two changes were not measured apart on the slice.

## A payment's time

These are one host's profile of the first and third runs, as microseconds over three hosts. The kernel's count is a tenth to a fifth higher.
*Least* is an estimate: the warm benchmark where there is one, and otherwise the packets, ciphers and syncs that the protocol needs, at a few microseconds for a packet.

| Part | Before | After | Least | What changed, or what is left |
|---|--:|--:|--:|---|
| Loading a schema | 146 | 99 | 0 | No search of every connection for a schema that none has |
| Compiling the payment, and asking about the schema | 163 | 55 | 0 | The answers outlast the connection. SQLite's callers are named without their lines |
| The key | 136 | 53 | 10 | A page that is filling is rewritten alone, and in place |
| The session's row | 112 | 93 | 10 | No `RETURNING`. Each start of an app still adds a row |
| The payment's SQL, and the rest of the sequencer | 199 | 209 | 40 | Cold caches |
| The delta, and proposing | 107 | 95 | 20 | |
| Compacting and expanding pages | 0 | About 25 | 0 | |
| Sending | 387 | 390 | 60 | The kernel takes 240, for 10 packets |
| Receiving | 255 | 228 | 50 | |
| Answering probes | 151 | 144 | 15 | A third encodes an outline, to compare its digest |
| Voters' messages, decoding, applying and feeds | 305 | 300 | 60 | |
| Opening and folding strands | 81 | 48 | 0 | |
| Syncs | 176 | 196 | 90 | Half is [the pulse's](synced-pulse.md) |
| Collecting | 468 | 261 | 50 | With less alive there is more room for garbage. Collections are 34 s apart, where they were about 23 |
| Health and metrics | 128 | 53 | 10 | About 70 without the bug |
| Resting replicas | 73 | 33 | 0 | A small file was opened at every rest, to find nothing to give back |
| Timing the standard job; handshakes; Go's scheduler; the lab's probe | 34; 32; 89; 36 | 45; 34; 66; 38 | 30 | |
| All, with the rest | 3,355 | 2,699 | 445 | |

**No part is now over a seventh, and most are three to six times their least.** They touch each strand's memory once in 20 s, so nearly every pointer is a miss of the caches.
To reach 1.8 ms a payment needs fewer messages and fewer objects, and no further trimming will do.

Half of the strands have a schema of their own, so a host leads about 1,700, and has room for about 540 connections. By arithmetic, a third of payments therefore load a schema.

## The live heap

| MB | Before | After |
|---|--:|--:|
| Changed pages, and those that are kept for reading | 366 | 187, of which 108 are compact |
| The rest of the store, mostly the log's entries and tables' leaves | 102 | 56 |
| Rosters | 97 | 88 |
| Open strands' parts, with their decoded messages | About 380 | About 380 |
| The mesh and its records | About 95 | About 90 |
| SQLite connections, in Go's heap | 34 | 35 |
| The ballast, which takes no memory; the lab's own | 34; 18 | 34; 18 |

These are sampled, and a row may be 15 MB out. Nearly every strand is open, since it is paid every 22 s and lingers for five minutes.

A strand's changed pages are now compacted once 512 other strands have been used since. That needs no timer, and a phone never does it.
**The lab's ledgers are young, so their pages are mostly zeros.** An old ledger's changed pages are its newest leaves, which we would guess to be half full. Tallyfield's was not measured.

## Wrong guesses, and what lost

- **Compacting only a head that nobody holds** (03173498) saved 47 MB of 366. Every replica parks the last state that it showed, and a feed the one that it sent. So parked snapshots are compacted too, and must be retained before they are read, which the program asserts.
- Two faults came with recycling those pages, and were found by reading. The sequencer could read a batch in flight that had been applied and compacted, so it now passes over those that its snapshot has. And a superseded page could be recycled twice.
  The tests of the node and the replica were run once with every strand compacted at each chance, and recycled pages poisoned.
- **Compacting when a replica rests.** With a payment every 22 s, only about a third are resting at a time. Not built.
- **Expanding a page only when it is read.** A page that can't be lent counts as a read of the disk, and takes its task off the loop. Not built.
- **Counting connections at their true size.** One is resident at 528 kB and counted at 960, so 880 would fit, and a third fewer schemas would be loaded. That is 2% of the time for 180 MB, and Tallyfield's hosts are over their memory already. Not done.
- **Lingering less.** A checkpoint costs more than the payment, on three hosts.

## A second reading

A model that wrote none of this found no fault in it.

- The short tests of replication, the sequencer, the node, the simulator and the Go package passed again with every strand compacted at each chance. Only the replica parks snapshots, and it retains each before a read.
- By reading: findings hold nothing of a member or of rows. A confined member's panes are not among them. They are shared under the same name as a resting connection and its compiled statements already were.
- By reading: only the leader fills pages of keys and inserts sessions. The others take its pages, so releases can't disagree.
- By reading: a walk that is late, or a list that is a few seconds old, marks no fellow absent by itself, since a probe must agree. On a saturated host the answer may time out, and a strand that it lacks is then found only by sampling. That was not measured.
