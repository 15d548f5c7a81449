# A remote Update declined on a count from one snapshot and rows from another

A model found it, testing the clients and connectors (`clients`).

**How it showed.** The function ran a guarded `UPDATE`, lost its session, ran a query, and then asked for the count. It concluded that both accounts were empty, though one always held 100.

**Cause.** A resumption validated only the counts that had been taken, and a transaction that declines on a voter validates nothing.

**Fix.** It was cured with the other [late effects](../late-effects.md): a count from before a move is checked on the new snapshot as it is taken.

**Cost.** A replay for each such count.

**Test.** `TestAnEffectFromBeforeALostSessionIsCheckedAsItIsTaken`.
