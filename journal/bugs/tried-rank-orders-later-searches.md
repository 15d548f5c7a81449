# A rank that was never committed ordered later searches

A model found this, in the part `sql`, with the random test of reused connections.

**How it showed.** A trigger set an FTS5 table's `rank` in a transaction that was only tried. Another transaction then committed a different one. The connection of the trial went on ranking by its own.

**Cause.** FTS5 reloads its settings when their count of changes differs, and both changes gave the same count. A connection was replaced after such a command only if the member's own statement was the command.

**Fix.** It is replaced whenever FTS5 stores a setting, from wherever the command came.

Two leads of a tester went with it. Compiling `CREATE INDEX`, if only for `EXPLAIN`, changed the table's estimated size and so later plans. And `pragma_database_list` showed `temp` once a connection had opened it. Such connections are replaced too.

**Cost.** About 2 ms after each of these.

**Test.** `TestARankThatWasOnlyTriedOrdersNoLaterSearch`, `TestExplainingAnIndexChangesNoLaterPlan` and `TestAReusedConnectionDoesWhatANewOneWould`.
