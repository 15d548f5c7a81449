# `pragma_foreign_keys` says 1 on a connection that has switched them off

A model found this, in the part `embed`. It is open.

**Cause.** A read runs with none of its connection's settings. Only a lone `PRAGMA foreign_keys` is answered from those. Writes do get the setting.

**Fix.** None has been tried.

**Cost.** None.

**Test.** `TestAQueryOfTheSettingsSeesThatItsConnectionHasForeignKeysOff` is expected to fail.
