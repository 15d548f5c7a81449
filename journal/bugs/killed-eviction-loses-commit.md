# A host that was killed during an eviction voted with an empty log

A model found this, in the part `operator`.

**How it showed.** The host and one other voter held a commit. The host was killed as it deleted the strand, came back under its old seat, and elected the laggard.

**Cause.** The log and pages were deleted before the membership, which held the seat.

**Fix.** One batch replaces the membership and notes that the replica is to go. A start finishes the rest. See [erasing.md](../erasing.md).

**Cost.** One more sync for an erasure, and a new kind of key.

**Test.** `TestAHostKilledAtAnyStepOfAnEvictionHoldsAllOrNothing`.
