# Where pages live

**Decision:** one copy-on-write file for each strand. Pebble keeps the logs and everything else.

## The problem

A replica needs snapshots that never change, atomic checkpoints, a second state to catch up into, and damage that is noticed.
Pebble gives all four for nothing, so the design began with pages in it. But local reads on 2 GB may take at most twice as long as SQLite
on a plain file, and a payment on 2 GB at most 1.5 times what it costs on 20 MB. An early experiment on 488 MB already looked bad for Pebble:

| | File with a journal | Pebble | Pebble, values separated |
|---|---|---|---|
| Random read, warm, p50 | 2.0 µs | 17 µs | 23 µs |
| Scan | 3,505 MB/s | 224 MB/s | 209 MB/s |
| CPU a payment, flushing every 400 | 43 µs | 142 µs | 61 µs |
| Bytes written over bytes dirtied | 2.0 | 2.7 | 2.2 |

## Both, under real SQL

The file was built first. The Pebble version came second, only far enough to measure: the same layer in memory, one key a page, and no staging or
digests, which favours it. It is `internal/disk/store/contender_unix_test.go` in commit aaa7a08.
The ledger has a random text key and two more indexes. Payments go in batches of 8, with a checkpoint for every 32 MiB, and include SQL, encoding and decoding.
The machine had 32 cores and a load average of 58 to 115, so payments are given in CPU time, and reads alternate with the plain file. The file ran twice, Pebble once.

| | File | Pebble | Target |
|---|---|---|---|
| Point read on 2 GB, over plain SQLite | 1.49 and 1.57 | 6.3 | 2 |
| Scan on 2 GB, over plain SQLite | 0.93 and 1.04 | 2.8 | 2 |
| Payment on 2 GB | 119 and 128 µs | 1,141 µs | |
| The same over a payment on 20 MB | 1.25 and 1.58 | 12 | 1.5 |
| Bytes written for it | 7,583 | 46,445 | |
| A small strand's first checkpoint | 4.2 ms | 0.85 ms | |
| Reopening 10,000 strands | 0.40 s, 1.0 KB each | 1.05 s, 1.6 KB each | 5 s |

The last two rows were taken once, at a load of 130 to 180. Pebble wins one row: a file needs two syncs of its own for a checkpoint, and a third when it is new.
Checkpoints are off the commit path, so that is bearable. The 20 MB strand never dirties 32 MiB and so never checkpoints, which makes the ratio harsh.

## Why copy on write, not a journal

Writing in place needs a journal, somewhere to keep the old pages that snapshots still read, and a second file for catch-up. With a table from pages to slots,
all three are the same thing: another table. Each page is written once, installing 2 GB copies nothing, and a table entry has room for the hash that
detects damage and the digest that catch-up compares. Each live table has a bitmap of its slots, and the free slots are what their union leaves, so there is no
free list to corrupt. The price is a table lookup on each read (about 1 µs on 2 GB, in cache misses) and a file that fragments. Cold scans on a spinning disk weren't measured.

The table could have lived in Pebble, saving one sync. It doesn't, so that a strand's pages survive the loss of Pebble and catch-up can start from them.

## Wrong guesses

- The first 2 GB ledger had its indexes built afterwards, and a payment cost twice what it did on 20 MB. Those indexes were full, so nearly every insert split a page
  (452 bytes of delta against 285). Real ledgers grow row by row, and the benchmark's now does. A freshly imported database will pay the higher price for a while.
- "A failed commit changes nothing." If the root is written and its sync fails, a restart may find either state, even after a later checkpoint with nothing to save has
  returned. The test that cuts the power before every write found this, and then found a hole in the first fix. Now a doubtful root is erased durably before anything else happens.
- Pebble looked idle, but its compaction scheduler wakes ten times a second: 0.5 ms of CPU a second, or a core for 2,000 nodes. Without that timer a store uses under 1 µs.

## A full disk

Pebble ends the process if its log can't be written. The usual remedy, a ballast file, would cost megabytes for each of thousands of nodes and works only once.
Instead its file system waits and tries again, rewriting the unsynced bytes after a failed sync. Opened on a full disk, Pebble retried its first flush for ever at full speed,
so the store opens it read-only, and proves that there is room before opening it for writing.

## Reads within a quarter of a plain file's time

On 2 GB a point read took 1.29 times a plain file's and a scan 1.57. Both pay a system call for each page, and we add a hash and a copy.

Mapping the file would save the call, but 2 GB would then count as a phone's memory, and a bad sector would be a signal. Instead a connection that has read four pages in a row reads up to 16 at once,
as far as they lie together in the file, and checks each against its hash. That alone brought a scan to 0.77 in one run. A point read was 1.19 in that run with nothing changed for it, so its miss was partly noise.
A lone query then lost its `BEGIN` and `ROLLBACK`, and a read of a state that is already safe its timer. Together they took one on a tiny strand from 10.1 to 7.2 µs, on a busy machine.

At efb1551, `strandlab sizes --megabytes 2000` with seeds 7101 to 7103 gave scans of 0.68, 0.70 and 0.78, and point reads of **1.39, 1.28** and 1.00. So point reads still miss, and the shorter path did not show on 2 GB.
Ours took 27 to 30 µs and the plain file's 22 to 27. Our guess, not measured, is the page table: 600 reads touch most of its 4,000 leaves for the first time, and each costs a read of its own.
