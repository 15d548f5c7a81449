# `undo` took back a later commit that wrote the same value

A model found this, in the part `user`.

**How it showed.** Ada inserted a row and deleted it, and Ben inserted the same row. Undoing Ada's insert deleted Ben's.

**Cause.** `undo` compared present values, and read the log only for row ids that had been given again.

**Fix.** It now refuses if any later commit's [footprint](../undo-footprints.md) meets its values. That covers a write of the value that was there already, which leaves no trace in rows or pages.

**Cost.** A few tens of bytes in the record of a commit that updates or deletes. An application that assigns every column in each `UPDATE` can undo only a row's latest one.

**Test.** `TestAnUndoIsRefusedOnceALaterCommitHasWrittenItsValuesOrRedefinedThem`, the seeded `TestAnUndoSucceedsExactlyIfItHarmsNoLaterCommit`, `TestTheLeaderChecksAnUndoAgainstTheCommitsThatOvertakeIt` and `TestAnUndoPassesTheCommitsThatItCannotHarm`.
