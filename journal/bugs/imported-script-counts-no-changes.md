# `changes()` was always 0 in an imported script

A model found this, in the part `sql`.

**How it showed.** A script for `create --from` had `UPDATE …; INSERT … WHERE changes() = 0`, and stored a second row with no error. A restore from a script did the same.

**Cause.** The import used the strand's `changes()`, whose count only a strand's transactions keep.

**Fix.** An import uses SQLite's own count. It has one connection and runs nothing between the script's statements, so there is nothing to hide.

**Cost.** None.

**Test.** `TestAnImportedScriptCountsItsChanges`.
