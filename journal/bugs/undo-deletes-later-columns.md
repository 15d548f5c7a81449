# `undo` ignored later changes of the schema

A model found this, in the part `user`.

**How it showed.** Undoing an insert deleted a balance that had been paid into a column added since. An undo wrote into another table that had taken the old one's name, and one that was older than a search index broke its searches.

**Cause.** A record names tables and columns as they were, and holds only what the triggers of its time did. `undo` refused a commit that changed the schema, but not one that was older than such a change.

**Fix.** Each commit's [footprint](../undo-footprints.md) names the tables that it dropped or altered, gave a trigger, or made the content of a virtual table. The device and the leader refuse an undo that meets one. Comparing the two schemas would have missed a table that was dropped and made again as it was.

**Cost.** The leader reads the schema twice more in a commit that changes it. No commit can be undone across a change of schema, or a commit of over 256 KiB, that an earlier release recorded.

**Test.** `TestAnUndoIsRefusedOnceALaterCommitHasWrittenItsValuesOrRedefinedThem`, `TestTheLeaderChecksAnUndoAgainstTheCommitsThatOvertakeIt` and `TestAnUndoPassesTheCommitsThatItCannotHarm`.
