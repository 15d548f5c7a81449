# A closed history's members were listed as fresh on a device with no copy

A model found this, in the part `recovery-fixes`.

**How it showed.** `members` lacked one who had joined the chosen history, and was not marked as stale.

**Cause.** Such a device reads the roster from an outline, which a closed history still gives, so that it can learn of the closure.

**Fix.** It fails the list if that outline is closed.

**Cost.** None.

**Test.** `TestAHistoryThatWasGivenUpAnswersOnlyStaleReads`.
