# What a strand costs beside the payment

`strandlab idle` and `strandlab sizes` were written to check the cost table on whole nodes. Every figure here is from one machine of 32 cores that
was shared with other load tests (load average 70 to 350), with all nodes on one disk and mostly on six cores. Memory, bytes and ratios taken in turns
can be trusted. Waits can't, except where they differ several times over.

## Where the guesses were wrong

The page store was expected to be the weak point on 2 GB, and restarts on 10,000 strands. Both met their targets at the first run: reads took 1.0 to 1.5 times
the plain file's time, and a killed server served again in under 2 s. The faults were in places that no target names.

| Found | Cause | Before | After |
|---|---|---|---|
| A restarted server held 10,026 files open | A replica rests on a timer that use starts. One that was only opened never started it | 10,026 files | 33 |
| An idle server took twice its target | 200 MB was alive. The rest was room that the runtime keeps for garbage | 661 to 977 MB | 288 to 432 MB |
| `--host-bytes` bounded nothing | It was checked once, without the new strand's size. `--host-strands` raced | 8 GiB a strand | See below |
| A doomed migration stopped the strand | Schema work skipped the trial, and could hold the sequencer for two minutes | `DROP TABLE` of 1 GB: refused, after 2.4 s without payments | Refused, with payments' p99 at 22 and 91 ms |
| An export delayed payments | It synced 2 GB at once, and the log's syncs queued behind that | p99 382 ms | 12 and 47 ms, but the export takes 5 to 15 s, not 3.4 |
| A slow remote read ran four times | After each second another voter was asked, and the leader twice | 4 MB on `mobile`: `no_quorum` after 9 s | One run, and one copy of the result |
| Every command took 8 ms too long | `\pL{0,63}` compiles to 2.5 MB | 23 to 28 ms | 13 to 18 ms |
| A script of 100,000 inserts spent a quarter of its SQL time evicting statements | Each miss searched the whole cache | | A quarter of the cache goes at once |

Joining 2 GB ran at 216 MB/s with all cores to choose from, and at 37 to 63 MB/s on six busy ones. The pacing of requests was suspected, wrongly: builds from before and after it
both gave 60 to 80 MB/s on two threads a process. The receiver spends about 11 s of CPU on a gigabyte, and the donors spend theirs mostly in zstd.

## Memory of idle strands

An open strand holds about 20 kB, and no line of the profile has more than a fifteenth of that, so trimming would have been a long job for little.

Closing idle strands altogether would leave only their memberships. It was not built: a closed leader has to be elected again, which puts an election into every cold payment.

So the collector changed instead. Above 128 MB alive it lets half as much garbage gather, and ten seconds after the last collection it returns what is spare.
That alone left 525 MB after the strands were made, since it came before they had rested, so it is done once more 30 s later. A pass takes up to a second of CPU.
Both hang on the end of a collection, so an idle process gains no ticker. A program that embeds a node keeps its own collector, and would see the old figure.

## A host's quota

Refusing commits at the leader would need every host's free room in the roster. Instead a host treats a strand that has outgrown the quota as it treats a full disk,
which consensus already survives: it stops taking entries, and gives up the lead. It overshoots by what was already on its way.

With one limit, the strand that fills the host would cost every other strand that host at its next new page. So strands above the average size stop at nine tenths.
A host used to keep a strand that had removed it for ever; it now deletes those when it needs the room.

## What the shared disk hid

Once, six seconds after a small `DROP TABLE`, all payments stopped for 7.7 s and the strand changed leader, at a load average near 350. Nothing was lost. A stall of the one disk
would explain it, but nothing recorded one, so both scenarios now time a tiny sync of their own. The next outlier, a p99 of 1.5 s while a server restarted, came with a sync of 0.9 s.

Page files are now synced every 16 MB, for the same reason as exports. Two alternating pairs of runs show that this doesn't slow a join, and can't show that it helps payments:
their p99 was 13 and 107 ms with it, and 29 and 42 without.

## What is left: one writer

A large transaction holds up the payments behind it for as long as it takes, since each batch is a delta on the last.

| Among 400 payments a second | Payments' p99 |
|---|---|
| Nothing, a runaway write or read, or `ADD COLUMN` | 11 to 55 ms |
| A 4 MB blob each second | 120 to 350 ms |
| 100,000 rows in one batch | 230 to 570 ms |
| The same as a script of literals | 0.7 to 1.2 s |
| `CREATE INDEX` over 2.3 million rows | 3.3 s to over 5 s, when payments are refused |
| Emptying 1 GB by 2,000 rows a transaction | 260 ms |

The blob's profile is flat: copies, QUIC, Pebble and the sync each take a little. On a real link its transfer to the followers would hide them all.
Sending large values ahead of their place in the order would help, and needs a second kind of log entry.

Taking over a trial's pages, rather than running it again, fails on allocation: the trial and the payments both extend the file, and b-tree pages can't be moved without
understanding them. For an index, the payments made meanwhile could be replayed on the trial's state instead. That is sound only if the new index changes no query's row order.

### What bounds the wait

It is one run of the transaction's SQL, plus the time to get its pages to a majority. On 1 GB and three cores, from the leader's profile:

| Among 400 payments a second | Longest wait | Of that, the SQL's second run |
|---|---|---|
| 4 MB blobs | 0.16 s | Not profiled |
| 100,000 rows in a batch | 0.37 s | Not profiled |
| The same as a script | 0.82 s | 0.60 s, over half of it preparing statements |
| An index over 1.2 million rows | 2.27 s | 1.66 s: SQLite's own sort, and reading the table |

A third design would let the trial allocate beyond a gap, and adopt its pages if none that it read has changed. That would remove three quarters of the index's wait here, but only because
this scenario indexes a table that nobody is writing. One message during the trial spoils it. It also means editing SQLite's free list by hand, so it was not built.

The worst was not the wait but what happened in it. Behind a migration of about 30 s, 3,117 of 7,194 payments from one member failed as `overloaded` or `unknown_outcome`: the device resends every few seconds,
and the copies filled its line at the leader. The leader now keeps one copy of each. Behind a migration of 19 s, all 4,677 waited and committed.

The stall of 7.7 s did not come back. Writing and dropping tables of 54 and 470 MB held payments for 0.4 to 4 s, with the same leader throughout.

The price of trying migrations first is that one which succeeds runs twice. Its author waits twice as long, and the others as long as before.

`DROP TABLE` above 500 MiB stays refused. Freed pages are zeroed, and every phone would hold their old and new versions in memory to apply the delta.
