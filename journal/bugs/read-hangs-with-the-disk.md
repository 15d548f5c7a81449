# A call waits for a read that hangs

A model found this by reading, and a Go test then showed it. Nothing was lost.

**How it showed.** A disk stopped answering reads too, as a network volume can. A call that needed a page which was not in memory waited past its deadline. So did a sort of over 16 MiB, and Go's `Strand.Export`, on a disk that hung for writes.

**Cause.** SQLite reads pages on the caller's goroutine, and nothing can interrupt a system call.

**Options.** The last was built first, and taken out again.

| Option | Against it |
|---|---|
| Run the whole call on another goroutine, [as for writes](../waiting-for-the-disk.md) | An open transaction's connection stays busy, so its `Rollback` would wait instead. The caller's arguments would be in use after it had returned |
| Hand each read of a page to another goroutine, in the engine | Attaching a connection and reading ahead have no context. A read that was left behind could race with the overlay that it came through |
| Do so in the store, with a fixed limit | It covers every reader of pages, but knows no deadline, and slows each read that misses SQLite's cache. Pebble's reads and the opening of files would need the same |

That read each page on another goroutine, and gave up after 15 s. On a loaded machine a page in the kernel's cache then took 5.5 µs and not 1.8. From a thread that is locked, as the leader's is to time a transaction, it took 80 to 120 µs and not 1.4. So a leader that read cold pages would have been overloaded by ordinary work, and a call would still have missed its deadline.

`preadv2` with `RWF_NOWAIT` would spare cached pages that cost, but only on Linux, and was not tried.

**Fix.** The second option, for a device's own transactions alone. Their source of pages knows the present call's context, so attaching and reading ahead have one too. It looks through overlays on the caller's goroutine, and reads into a buffer of its own. Temporary files go the same way. The caller stops waiting 100 ms after its context has ended, and beyond 1,024 hung calls the next is refused. Timed work, with its locked thread, reads as before.
An export is left as a whole. It looks at its context before it replaces the file, but the disk may hang in that very step, so its error is also `unknown_outcome`.

**Cost.** About the 4 µs above, for each page that isn't in memory or each 16 of a scan.

**Opening.** A request to the API, and a node's status, health and doctor, first have their strands opened on another goroutine. They wait until their deadline, or 15 s for any one strand. A phone's look-up ends at its timeout.
The same was built for Go's calls on a dormant strand, and taken out: a trace showed that waking reads no page, only records, as any call may.

Go's `Node.Strand` and `Node.Strands` take no context, and wait for the opening. A fixed limit there would fail a program at every start on a disk that is merely slow to replay its log. Timing each read of a page would tell the two apart, but would miss a hang in the log, in Pebble or in opening a file. So each has a twin that takes a context, as in `database/sql`.

**Tests.** `TestAReadOnADiskThatHangsForReadsEndsByItsDeadline`, `TestALargeSortOnAHungDiskEndsWithItsContext` and `TestReadsAndExportsEndByTheirDeadlinesWhilePagesCannotBeRead`. `TestRequestsEndInTimeThoughTheirStrandHangsAsItOpens` and `TestLookingUpAStrandInGoEndsOnADiskThatHangsForReads` cover the opening.
