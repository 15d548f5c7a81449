# A refused `join` ended stale reads and rejected queued writes

A model found this, in the part `operator`.

**How it showed.** A member whose admission a recovery had lost opened its address. He got `invite_invalid`, and was left removed, with no readable copy and his payment rejected.

**Cause.** The device moved to the recovery before it asked whether that knew it.

**Fix.** It first asks the recovery's voters whether they know it, or have its link's invitation open. If a join still fails after the move, as for a name that is taken, the error says what has changed.

**Cost.** One round trip. Voters with an earlier program don't answer, and the device then moves as before.

**Test.** `TestAJoinThatARecoveryRefusesChangesNothing`.
