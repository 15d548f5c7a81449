# A moved only voter that was killed in its first moments never voted again

A model found this, in the part `ops`.

**How it showed.** An only voter was stopped in good order and moved. Its first run was killed before a relay had answered, or failed and was moved once more. It then needed `recover`.

**Cause.** The new disk id was synced at once, but which folder it was a copy of was not. And a second move replaced that with a folder that had never held the seat.

**Fix.** The lineage names the folder that it was saved in, so any start can find the origin in the seal's past. A copy that has neither voted nor filed a mark passes its own origin on, and one that has is remembered with the moves before it.

**Cost.** None.

**Tests.** `TestAMovedOnlyVoterOutlastsAFirstRunThatCameToNothing`, and the sweep `TestAnOnlyVoterOutlastsItsMovesAndNoBackupPassesForOne`. That found that a copy may take its seat before it has saved that it has voted, so such a copy is remembered too.
