# A read behind PRAGMA foreign_keys=OFF let the libsql package lose it

A model found it, reviewing the fixes to the clients (`review-f`).

**How it showed.** `db.exec("PRAGMA foreign_keys=OFF; PRAGMA foreign_keys")` succeeded, and the next rebuild emptied the child table.

**Cause.** A setting was refused only if nothing ran between it and the stream's close. Any read passed for the statement that needed it.

**Fix.** For a client that closes its streams unasked, only a write counts.

**Cost.** Such a client can't send a setting with nothing but reads, on which it had no bearing.

**Test.** `TestAForgetfulClientLeavesNoSettingForALaterCall`.
