# A removed device's stale reads lacked its commit, and didn't say so

A model found it in the record of `strandlab faults`, seed 44002 (`lab`).

**How it showed.** A keyed payment ended as `unknown_outcome`, and its device was then removed. The repeat was told that it had committed at 54906. For a moment, stale reads there were at 54900, with no sign that they lacked the device's own writes.

**Cause.** A device that knows of its removal only asks for a key's outcome, by a path that didn't note the commit as its own. In that run the outbox probably closed the gap, by getting the first attempt's verdict.

**Fix.** That path acknowledges the commit as every other does, so a crash can't hide it either.

**Cost.** One sync, on a removed device.

**Test.** `TestARemovedDeviceSaysThatItLacksACommitThatItsRepeatWasGiven`, which fails without the fix.
