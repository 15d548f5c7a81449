# A write that a recovery had lost was sent again after its key had gone

A model found this, in the part `members`.

**How it showed.** A tablet's keyed payment committed, and a recovery lost it. The member's phone repeated it under the same key. The tablet followed two lives of a key later, and paid again.

**Cause.** A write that had committed once was exempt from the limit on waiting, since its key had been free. But that was on the lost history.

**Fix.** Its wait counts from the recovery, whose first position is its time. Counting from its queueing would have rejected every lost commit of a strand whose keys last an hour.

**What a second model found.** That position is one laptop's clock, which may be fast (`fast-recovery-lets-lost-write-outlive-its-key`). And a later recovery passed for the one that had lost the commit (`second-recovery-lets-lost-write-outlive-its-key`). So the write now names its history, and the strand notes its own time at a recovered history's first key.

**Cost.** A device that follows a recovery a key's life late gets a rejection for such a write. After a rollback or a choice of history, the wait counts from its queueing.

**Test.** `TestALostCommitIsSentAgainOnlyWhileARepeatSinceTheRecoveryWouldBeKnown` and `TestALostCommitIsDatedByItsOwnRecoveryAndTheStrandsTime`.
