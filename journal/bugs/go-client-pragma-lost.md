# libsql-client-go lost PRAGMA foreign_keys=OFF, and a rebuild deleted child rows

A model found it, reviewing the fixes to the clients (`review-f`).

**How it showed.** `db.Exec("PRAGMA foreign_keys=OFF")` succeeded. SQLite's recipe for a rebuild, in the next transaction, cascaded and emptied the child table with no error. `SetMaxOpenConns(1)` didn't help.

**Cause.** The driver closes its stream in `ResetSession`, which `database/sql` calls whenever it reuses a connection. The node refused such a setting only for the `libsql` package.

**Fix.** The driver is refused it too, unless a write or an open transaction follows in the same request.

A held `Conn` keeps its stream, but its requests look the same. The other option was to remember, for the whole node, that some stream had switched keys off, and to refuse `DROP TABLE` on the others. That would have spared a `Conn`, but missed `DELETE` and `REPLACE`, and let one application refuse another's statements.

**Cost.** A lone setting on a held `Conn` used to work, and is now an error. It goes inside the transaction. A caller that ignores the error still cascades. So does one that sends the setting with a first write, and the rebuild in a later call.

**Test.** `TestAForgetfulClientLeavesNoSettingForALaterCall`, and with the real driver `TestASettingIsRefusedUnlessItEndsWithItsCallOrTransaction`.
