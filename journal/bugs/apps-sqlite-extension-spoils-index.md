# An application's SQLite extension changed the strand's SQL

A model found this, in the part `embed`.

**How it showed.** An application that embeds a node registered Unicode functions for its own database, with `sqlite3.AutoExtension`. As leader it built an index on `lower(name)` with them, and every other device then missed rows.

**Cause.** The library runs each such extension on every connection of the process.

**Fix.** The engine wraps each entry of the library's list, so that it passes over the engine's own connections. The list is private, and is reached by `go:linkname`. Refusing to start beside any extension would have needed the same access, and stopped applications whose extensions did no harm.

**Cost.** One more dependence on how the library is built, which the test watches. An application whose strand's SQL called its own functions now gets "no such function", as it already did from any other leader. An index that was built wrongly needs `REINDEX`.

**Test.** `TestAnApplicationsExtensionReachesOnlyItsOwnConnections`.
