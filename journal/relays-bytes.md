# Where a payment's bytes go

**Decision:** a follower says only what use it makes of the strand. Unread replicas get editions of about 64 commits, and small entries travel as deflated runs. Phones still run no SQL for the feed.

## The problem

`tallyfield` gave 22.7 kB a payment at the relays, against a target of 10, and nobody could say of what. Two tools now do: the scenario's `per_payment.relayed`, and `go test ./internal/device/node -run TrafficOf -v`, which lists every message and packet on the virtual clock.

**Most of the 22.7 was not payments.** The same build, at `--scale 0.02 --relays 3 --phases steady`:

| | kB |
|---|--:|
| As before | 24.8 |
| `--without sizes`, so that no device fetches 40 MB of older messages during the 30 s | 11.0 |
| And `--warmup 30s`, so that the dozes which began as the load did are over | 10.0 |

About 100 MB of such copies cross the relays in each run, and chance decides how much falls in the phase. With the new feed two runs had 21 and 24 kB of them for each payment, and so 31 and 35 in all.

That scale stands well for the whole. A payment's strand has 85 to 89 devices on average, of which 30 are online and 2 to 3 watch. At full size it has 90, 31, and 1.3 to 2. At a tenth, 47 are online, so that scale overstates the feed by half.

## The account

This is one run of the new feed with temporary counters, for each payment. A packet with one message has 110 bytes of headers: 28 of IP and UDP, 49 of the relay, and 33 of the session.

| | Packets | kB |
|---|--:|--:|
| Entries for 27 unread replicas | 3.9 | 4.0 |
| News for those that write | 2.4 | 0.3 |
| Entries for three watchers | 3.0 | 1.0 |
| Devices' bare acknowledgements, mostly the watchers' | 3.4 | 0.4 |
| Between voters | 7.0 | 2.1 |
| Probes, the payment, and their answers | 5.3 | 1.2 |
| The relays' own answers | 2.9 | 0.3 |

## Each change by itself

Bytes in the phones' packets for each payment, on the virtual clock. Each row is moved by one change only, except that the idle replicas get a few runs.

| | Before | After | By |
|---|--:|--:|---|
| Twenty phones wake in turn, pay and read | 7,400 | 6,000 | Runs |
| Ten replicas idle, with a payment every 2 s | 5,800 | 4,100 | Editions |
| Twenty online members pay, ten times a second in all | 3,680 | 3,050 | Editions, with news between |

In `tallyfield`, with both flags above, the old and the new build ran side by side on three cores each. The new one also has half an hour of other changes.

| Seed | Relays' kB | Of which feeds | Packets | Devices' ms |
|---|---|---|---|---|
| 1 | 10.0 → 9.4 | 5.3 → 4.6 | 28.5 → 28.7 | 6.2 → 6.3 |
| 2 | 10.1 → 9.4 | 5.0 → 4.3 | 28.0 → 27.9 | 5.6 → 6.0 |
| 3 | 9.8 → 9.2 | 4.9 → 4.2 | 27.5 → 28.4 | 6.6 → 6.2 |

**We had expected twice that gain, and two packets fewer.** Watchers and news are three quarters of the feed's messages, and no period thins those.

**Sleepers' bytes are put off, and are not in these figures.** The other 57 devices fetch a payment when they are next read or due their check, at about 135 bytes. If all do, that is 8 kB more, by arithmetic.
No design that gives every device every payment's pages can meet 10 kB then.

## The paces

There were three, and a feed that yielded to its device's payments. A review proposed "now, every period, or nothing".

| Option | Why not, or why |
|---|---|
| Nothing for a replica that is unused | It only puts bytes off, and a stale read or a recovery would find a copy 20 minutes old. Not built |
| One period of 0.6 s | It is the old feed without yielding |
| One long period for all who aren't reading | Writers would lose the news that spares them a probe, which is 60 ms of 103. A member who reads before each payment would start from a snapshot 4 s old. Not built |
| **Four uses** | Readers get entries now, recent readers every 0.6 s, and the rest by editions, with news if they write |

So it is not one period, and the package is longer, mostly for runs. But the source holds all the numbers, and yielding is gone, with its doze and its restart.

- **One quick pace,** an eighth of the round trip, replaced 2 and 10 ms. `hammer --shape both` committed 357 a second twice, against 356 and 361.
- **Editions start 0.6 s apart, and the wait only doubles.** Otherwise the second of two commits would take 5 s to reach an idle laptop.
- **A recovery went ahead while a member was still gaining commits,** since its feed held them back between the two looks. A question about progress now counts as a read.
- **The price** is that an unread copy may be 5.4 s old, where it was 1.2. That is also what a recovery loses if it has nothing else.

Without yielding, a full relay must hold feeds back by itself:

| | Yielding | Not |
|---|--:|--:|
| The simulation's flood of the relays' links, 14 seeds: goodput a second; seeds that failed | 133; 3 | 89; 7 |
| The same, with news in the urgent lane | | 120; 8 |
| The first, with the changes to a full relay that were made meanwhile | 428; 0 | 473; 0 |
| `overload --bottlenecks link`, one run before those changes: capacity; goodput at twice that; refused in time | 2,003; 119%; 78% | 1,806; 99%; 56% |
| The same after those changes, and others to admission | | 1,619; 112%; 94% |

That capacity is a real loss, as far as single runs show. It was only ever reached by leaving forty replicas ever further behind: feeding them all would fill that link at about 450 a second.

## Runs

A phone that wakes can't have a leap, since nobody has kept the pages that it would start from. Bytes for each of 20 payments, on a ledger of 5,000 rows:

| | Plain | zstd, as deltas use it | Deflate |
|---|--:|--:|--:|
| Entries as they were | 183 | 166 | 153 |
| Without the index, term and checksum that each repeats | 156 | 152 | **139** |
| Without any checksum but the last | 148 | 141 | 130 |

A leap takes 123. The last row would have to be stored as a new kind of entry, where a run is unpacked on arrival. Deflating 20 takes 40 µs, and the standard library's 120.

## Feeding arguments

`BenchmarkArguments` (`df966f06`) measures that design's best case: the receiver knows the SQL, the key is the payment's id, and a run has one checksum. **It takes 37 bytes a payment,** not the 81 to 102 that [we had assumed](cell-deltas.md).
That would save about 2.4 kB of Tallyfield's 9.3, and 2 kB for a phone that wakes 20 payments behind.

It was not built into the product. A replay takes 30 µs on a warm connection, before its pages are packed and hashed, where a delta takes 2 to 6, and an idle phone has no connection open. Devices already miss their target.
Every device would also need the leader's bookkeeping to the byte, and its release of SQLite, and would see arguments that were never stored. So it could not be the default, which is what the targets are about. It remains the largest saving that we know of.

## Devices' time

The target of 4 ms is missed. In a profile, Go's scheduler and monitor take 40%, applying entries 10%, sockets and sessions 14%, live queries 5% and the collector 5%. With no scheduler at all it would just be met.

The loop's timer fires twice after each sparse message, to look for a stuck step and to end its goroutine. Putting both off gave 7.2 ms against 7.4, side by side: the scheduler's share fell by six points, and the monitor's rose by four. It was not kept. With `GOMAXPROCS=1` for the whole lab, devices took 5.4 ms against 5.8, and the p99 rose by 50 ms.
