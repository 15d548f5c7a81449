# Reads, sorts and exports waited past their deadlines on a hung disk

Models found these, testing disks.

**How it showed.** A statement that needed a page from a disk that hung for reads didn't return. Nor did a sort of over 16 MiB, or Go's `Strand.Export`, on one that hung for writes.

**Cause.** The caller's own goroutine made the system call, which nothing can interrupt.

**Fix.** A transaction leaves each call to another goroutine, with a buffer of its own, and stops waiting 100 ms after its context has ended. Beyond 1,024 such calls, the next is refused. An export is left as a whole. It looks at its context before it replaces the file, but the disk may hang in that very step, so its error is also `unknown_outcome`.

**Cost.** A goroutine and a copy for each page that isn't in memory, or for each 16 of a scan. Not measured.

**Still open.** A strand that has yet to be opened, or has gone dormant, is opened on its first caller's goroutine.

**Tests.** `TestAReadOnADiskThatHangsForReadsEndsByItsDeadline`, `TestALargeSortOnAHungDiskEndsWithItsContext` and `TestReadsAndExportsEndByTheirDeadlinesWhilePagesCannotBeRead`. `TestAStrandIsOpenedByItsCallersDeadline` is expected to fail.
