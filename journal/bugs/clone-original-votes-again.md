# A voter that had given way to its clone voted again

A model found this, in the part `record`.

**How it showed.** A voter was paused while a clone of its disk acknowledged a commit. It woke, said that it gave way, and after a write to another strand elected a laggard under its old seat. An only voter and its clone both went on, and one credit was spent twice.

**Cause.** A seat taken since the start was handed to each new disk id unless the node had a rival. That was one flag, which any sync cleared and which a peer's accusation never set.

**Fix.** Each change of id is recorded with its cause, for good. A seat is spared only if the evidence comes from a run that can't descend from this one. See [disk-states.md](../disk-states.md).

**Cost.** Stamps and marks carry a generation, 7 bytes. One of two voters that has had a rival needs that rival, or `recover`.

**Test.** `TestAnOnlyVoterThatGaveWayToItsCloneNeverCommitsAgain`, `TestAVoterThatGaveWayToItsCloneElectsNoLaggard` and `TestTheFateOfADisk`.
