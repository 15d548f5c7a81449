# Indexing a large table and then reading the catalog always conflicted

A model found this, in the part `apps`.

**How it showed.** An interactive transaction with `CREATE INDEX` and then `SELECT * FROM sqlite_master` never committed, with no other writer.

**Cause.** The leader grafts the index that its trial built. That leaves other root pages and another `schema_version` than the device's ordinary build.

**Fix.** If a statement that names a pragma or one of SQLite's tables conflicts after a graft, the program runs once more without one. Doing so after every conflict was passed over: a true conflict would then stall all writes for a whole build, at each try.

**Cost.** Other writes wait while such a transaction builds its index. Root pages that are read through a view still conflict.

**Test.** `TestAGraftMakesNoReaderOfTheCatalogConflict`.
