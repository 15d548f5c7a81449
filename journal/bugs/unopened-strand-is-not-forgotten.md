# `forget` couldn't delete a strand that can't be opened

A model found it, fixing [the same for a guest](unopened-guest-stays.md).

**How it showed.** A device had left a strand, whose page file it could no longer open. `forget` failed with that cause. On a full disk, `guests evict --force` failed for such a strand too, though its entries may be what keeps the node's log from shrinking.

**Cause.** `forget` opened the strand, to see that the device had left, and to save any commits that only it held. The eviction asked for room before it had made any.

**Fix.** All that `forget` asks is in the node's records: the membership says that the device has left, the outbox whether a write waits, and the log whether unsaved commits were found. It now goes by those, and refuses in the same cases. Both commands first delete the pages if the disk is full.

**Cost.** None.

**Test.** `TestAStrandThatWasLeftAndCannotBeOpenedCanBeForgotten` and `TestStrandsThatCannotBeOpenedAreDeletedFromAFullDiskUnlessTheyAreNeeded`.
