# A write that had committed was "not found" after a restore

A model found it, looking for what still remembers a write that [a disk has lost](damage-loses-write-silently.md).

**How it showed.** A queued payment committed, and its device was restored from an earlier backup. `outbox wait` with the payment's id said `not_found`, as it does for one that was never sent.

**Cause.** Only the outbox was asked, though the strand keeps every queued write's verdict for good.

**Fix.** If the folder has been restored, copied, emptied or damaged, `Await` looks for such an id in a fresh snapshot. It sends and stores nothing, so it works under an earlier leader too.

**Cost.** On such a device an unknown id takes a fresh read, and gives `no_quorum` offline. A dismissed write's id gives its verdict again.

**Test.** `TestAWriteThatARestoredDiskLacksGetsTheVerdictThatTheStrandRemembers`.

**Still open.** A write that never reached the leader gets none, unless later ones of its run did. The leader could be made to reject its id, but can't tell that from one that is mistyped or another device's, so "rejected" might be said of a payment that was made.
With a key, `Withdraw` settles it. `TestAQueuedWriteThatARestoredDiskLacksGetsAVerdict` is expected to fail. A device with no copy has no snapshot to look in.
