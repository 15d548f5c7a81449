# Two small voters passed a large write to each other for ever

A model found it, testing the fixes to consensus (`rload`). It came with the rule that a leader makes way for a write that it has no room for, so no release has it.

**How it showed.** Five hosts allowed 20, 20, 100, 100 and 100 MB. A write of 24 MB drew a dozen changes of leader, and failed as `no_quorum`.

**Cause.** A leader that resigned avoided only heirs that were full already. Among the rest it took the first seat, which was the other small host's.

**Fix.** The heir must have as much room as a majority has. One such is always among the voters that answer, since that is how the room is counted.

**Cost.** None.

**Test.** `TestSmallVotersDoNotPassALargeWriteToEachOther`.
