# A table's rebuild left foreign keys off on a pooled connection

A model found this, by reading the code behind the clients.

**How it showed.** After the manual's script went through `db.Exec`, later deletes on that connection ran no cascades.

**Cause.** The driver kept a script's settings, as a SQLite connection does.

**Fix.** They end when the connection returns to the pool. A call that only changes a setting still lasts, since migration tools send that, and would otherwise cascade.

**Cost.** A program that switches keys off in one script, and relies on that in the next, must hold a `sql.Conn`.

**Test.** `TestAScriptsSettingsDoNotReachThePoolsNextUser`.
