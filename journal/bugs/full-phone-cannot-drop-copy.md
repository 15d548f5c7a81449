# `DropCopy` hung on a full phone, and so did other calls

A model found this, in the part `offline`.

**How it showed.** On a phone that had started with no room, `DropCopy` never returned and freed nothing. A test of every public call then found the same in `Create`, `Join`, `Recover`, `Leave`, `Forget`, `Evict`, `Unbar`, `RenewHostAddress` and `FetchCopy`, on a disk that was full or hung. One strand that was stuck in closing held up everything that lists the strands, `Suspend` included.

**Cause.** Each recorded something on the caller's goroutine, and that waited for room. Deleting a strand recorded its intent before it freed anything. Opening one wrote its membership if the replica was ahead of it.

**Fix.** Those calls now [stop waiting](../waiting-for-the-disk.md). If the store takes no writes, `DropCopy`, `Forget` and `Evict` delete the page file first, provided that this frees enough, and are `disk_full` otherwise. Recording the intent by renaming the file would work for a copy of any size, but the strand would then have to close and open with no write at all. A crash between the deletion and the record leaves a replica that counts as damaged, and is copied again.

Opening a strand leaves its membership for later if the disk is full, and whoever wants a strand that is stuck in closing gets an error.

**Cost.** A call may end as `unknown_outcome` and still take effect. A small copy can't be dropped from a disk with nothing free.

**Test.** `TestEveryCallEndsByItsDeadlineWhateverTheDiskDoes`, which fails if a public call is missing from it, and the others in `disk_test.go`.
