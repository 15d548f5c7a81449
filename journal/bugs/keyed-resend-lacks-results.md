# A keyed write was told that its results were gone, though its key had them

A model saw it once, as the lead passed to a new voter.

**How it showed.** A write that was sent again got `unknown_outcome`. Repeating it under its key gave the results.

**Cause.** The leader found the write by its id, and then looked for its results only by position, in a log that it lacked.

**Fix.** It then asks the key.

**Cost.** None.

**Test.** `TestAKeysRowsSurviveALeaderThatHasNoLogOfThem`.
