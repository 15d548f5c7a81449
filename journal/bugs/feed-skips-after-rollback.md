# A feed skipped commits after its only voter was rolled back

A model found this while it fixed [the feed's cursors](../feed-cursors.md).

**How it showed.** An only voter was put back from a backup, and went on. A consumer resumed there from a lost position, and got no error once the strand had passed it.

**Cause.** The strand gave the position out again, and the memory of what it had meant went back with the disk.

**Fix.** In a strand that keeps a history, a leader whose disk started unproven leaps to the time in microseconds before it runs anything. The history goes on across the leap, and a position inside it is `history_gone` on every device. An answer never spans a leap, so readers of earlier releases number its commits rightly.

Leaping in every tenure would need no state, but would give every such strand 16-digit positions from its first idle minute.

**Cost.** Such a strand's positions have 16 digits after its leader's first reboot, and each reboot adds an entry. Under `--trust-disk` there is no leap, since the operator has said that there is no rollback.

**Test.** `TestAConsumerOfARolledBackOnlyVoterIsToldOfTheLoss` and `TestTheHistoryIsWholeAcrossReboots`.
