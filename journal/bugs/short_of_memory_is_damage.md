# A moment without memory counted as damage

A model found this, in the part `core`.

**How it showed.** SQLite could not be started just as a change of members was applied. The replica was marked as damaged, and an only voter, having no peer to repair it from, stayed down.

**Cause.** `Replica.Damage` took every error for damage unless it carried an errno, and the engine's errors for memory carry none.

**Fix.** The rule is turned round: only `store.ErrDamaged` is damage, and the places that hold proof (a checksum, a gap in the log, an entry that doesn't parse) say so.

**Cost.** Nothing.

**Test.** `TestOnlyProofIsDamage` in `replica`.
