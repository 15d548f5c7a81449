# A transaction that read PRAGMA function_list always conflicted

A model found it, testing the clients and connectors (`clients`).

**How it showed.** It did so with nobody else writing, as `PRAGMA database_list` did now and then.

**Cause.** Functions were defined in the order of a map, and `temp` is listed on a connection that has opened it.

**Fix.** Functions are defined in sorted order, and `database_list` has a fixed answer. `EXPLAIN` on a virtual table still shows an address, and so still conflicts.

**Cost.** `PRAGMA database_list` never lists `temp`.

**Test.** `TestListingsDoNotConflict`.
