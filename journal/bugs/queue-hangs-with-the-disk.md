# Writes waited for a hung disk past any deadline

A model found this, in the part `record`.

**How it showed.** With the node's file system frozen, queueing had no answer until it thawed. Nor had the first direct write after a pause, which was known.

**Cause.** `Outbox.Add` took no context, and synced on the caller's goroutine. A direct write's verdict waited for the mark that says that the device is writing.

**Fix.** Both stop waiting at the deadline, or once the disk has hung for 15 s, and answer `unknown_outcome` with an id that the outbox settles later. The direct write has committed by then, but to say so would let a crash hide it from stale reads: see [own-commits.md](../own-commits.md).

**Cost.** While the disk hangs, a device's direct writes commit and are `unknown_outcome`. After 15 s queueing is refused as `overloaded`, in words that name the disk.

**Test.** `TestWritesOnAHungDiskEndByTheirDeadlinesAndAreSettledLater` in `node`.
