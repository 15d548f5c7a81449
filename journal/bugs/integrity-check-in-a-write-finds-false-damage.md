# Inside a write, `pragma_integrity_check` found false damage

A model found this, in the part `isolation`.

**How it showed.** After an FTS5 table was searched and then written, `INSERT … SELECT … FROM pragma_integrity_check` said "checksum mismatch".

**Cause.** FTS5 keeps its index's layout when a connection moves, and its check doesn't renew it. That was made up for only in queries. For the same reason a write called another member's row damaged, if its `CHECK` asks who writes.

**Fix.** The layouts are renewed before any statement that checks integrity. Checks are switched off for just as long as the inner pragma is compiled, so those on the written rows still run.

**Cost.** One more dependence on the layout of SQLite's structures, which the test covers.

**Test.** `TestAnIntegrityCheckInsideAWriteFindsNoFalseDamage`.
