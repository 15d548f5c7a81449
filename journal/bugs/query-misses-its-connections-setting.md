# `pragma_foreign_keys` says 1 on a connection that has switched them off

A model found this, in the part `embed`. It is fixed.

**Cause.** A read runs with none of its connection's settings. Only a lone `PRAGMA foreign_keys` is answered from those. Writes do get the setting.

**Fix.** A transaction that only reads is refused the two tables: see [exact or refused](../exact-or-refused.md).

**Cost.** Such a query must become a `PRAGMA`.

**Test.** `TestAQueryOfTheSettingsSeesThatItsConnectionHasForeignKeysOff`.
