# GORM's `AutoMigrate` emptied a child table

A model found it, testing the clients and connectors.

**How it showed.** A parent table's column gained a default, or became unique. `AutoMigrate` reported success, and every row of a child with `ON DELETE CASCADE` was gone.

**Cause.** GORM copies the table and drops the original, in a transaction. It first sends `PRAGMA foreign_keys = OFF` alone, which [is refused for `libsql-client-go`](go-client-pragma-lost.md), and ignores the error. For a new constraint it sends none, since SQLite's drivers start with keys off.

**Fix.** A commit is rejected if its `DROP TABLE` ran a foreign key's action, and a table of that name is back with rows. It passes if it has since written to that child, dropped it [without a copy](cascade-guard.md), or rolled back to a savepoint.
Switching keys off unasked would have let the migration through, but nothing says at the `DROP` that a rebuild is meant.

**Cost.** Such a migration fails, and must be run in a transaction that switches keys off. One that means the cascade must `DELETE` first. A script or batch is not checked, since it is promised what SQLite would leave, and nor is anything under a leader of an earlier release.

**Test.** `TestARebuildDoesNotSilentlyEmptyAChildTable`, `TestATableMayBeDroppedWhereItsChildrenLoseNothingUnasked` and `TestADropThatFailedDoesNotCountAsARebuild`.
