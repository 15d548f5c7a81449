# Searches used an FTS5 setting that `restore` had undone

A model found this, in the part `ops`.

**How it showed.** After the restore of a large export, the order by rank was still the later one, until a restart.

**Cause.** A large restore changes rows only, FTS5's own among them. Open connections keep that table's settings until the schema changes.

**Fix.** Every restore changes the schema's version, by creating and dropping a view.

**Cost.** Every connection reads the schema again after a restore.

**Test.** `TestARestoreByRowsUndoesASettingOfASearchIndex`.
