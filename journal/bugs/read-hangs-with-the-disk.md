# A call waits for a read that hangs

A model found this by reading, and a Go test then showed it. **It is open.** Nothing is lost.

**How it shows.** A disk stops answering reads too, as a network volume can. A call that needs a page which is not in memory waits past its deadline, until the disk answers.

**Cause.** SQLite reads pages on the caller's goroutine, and nothing can interrupt a system call.

**Options.** The last was built, and taken out again.

| Option | Why not yet |
|---|---|
| Run the whole call on another goroutine, [as for writes](../waiting-for-the-disk.md) | An open transaction's connection stays busy, so its `Rollback` would wait instead. The caller's arguments would be in use after it had returned |
| Hand each read of a page to another goroutine, in the engine | Attaching a connection and reading ahead have no context. A read that was left behind could race with the overlay that it came through |
| Do so in the store, with a fixed limit | It covers every reader of pages, but knows no deadline, and slows each read that misses SQLite's cache. Pebble's reads and the opening of files would need the same |

That read each page on another goroutine, and gave up after 15 s. On a loaded machine a page in the kernel's cache then took 5.5 µs and not 1.8. From a thread that is locked, as the leader's is to time a transaction, it took 80 to 120 µs and not 1.4. So a leader that read cold pages would have been overloaded by ordinary work, and a call would still have missed its deadline.

`preadv2` with `RWF_NOWAIT` would spare cached pages that cost, but only on Linux, and was not tried. What is left is the first option, for each call and not each page, with a transaction that can be abandoned while it runs.

**Test.** `TestAReadOnADiskThatHangsForReadsEndsByItsDeadline`, which is expected to fail.
