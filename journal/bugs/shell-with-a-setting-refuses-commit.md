# With foreign keys off, the shell refused an empty transaction

A model found this, in the part `stream-fixes`.

**How it showed.** After `PRAGMA foreign_keys = OFF`, `BEGIN; COMMIT;` failed. A file for `.read` that ended by switching them on left them off.

**Cause.** [The shell's new settings](pasted-lines-cascade.md) were sent even with nothing to bear on, which the node refuses. A script's own were never read.

**Fix.** An empty transaction goes without them, and a script can end one. It cost nothing.

**Test.** `TestAFileEndsTheShellsSettingAndAnEmptyTransactionMayHaveIt`.
