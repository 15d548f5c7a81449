# An application's SQLite extension that read a strand stopped the node's SQL

A model found this, in the part `mark-fixes`.

**How it showed.** An extension copied a setting from a strand into each new connection of the application's own database. That read never ended, nor did any later SQL that needed a connection.

**Cause.** [Keeping extensions off the engine's connections](apps-sqlite-extension-spoils-index.md) took the write lock of the library's list at each opening. The library holds the read lock while it runs an extension.

**Fix.** The wrapping is now itself the list's first extension, so it runs under the read lock and before any other. Taking the write lock only when the list has grown would have left the first opening after a registration to hang.

**Cost.** None.

**Test.** `TestAnApplicationsExtensionMayUseAStrand`.
