# Three choices between two recoveries closed every history

A model found this, in the part `operator`.

**How it showed.** The old history was chosen over a later recovery, an earlier recovery over the old one, and then the later over the earlier. No device could read or write. Choosing the old one twice left the earlier recovery's followers halted.

**Cause.** Each fork was settled by itself, without asking whether the winner was still open. And a frozen history could not be given up.

**Fix.** `choose` first asks a recovery's voters whether it has been given up, as `histories` does for its `problem`. If so, the earlier choice stands: the frozen history goes on, and the error says so. A frozen history can be given up.

**Cost.** If those voters don't answer, the choice is still taken, as for any recovery whose storage is away.

**Test.** `TestChoicesFormNoRing` and `TestAFrozenRecoveryCanBeGivenUp`.
