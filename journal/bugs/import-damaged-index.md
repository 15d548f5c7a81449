# An import took a damaged index

A model found it, testing situations from other databases' public bug reports (`field`).

**How it showed.** A torn backup whose index disagreed with its table was imported. The strand then missed rows, and broke `UNIQUE`.

**Cause.** The import ran `quick_check`, which doesn't compare indexes with tables.

**Fix.** It runs `integrity_check`, and so does `restore`. Rebuilding the index would hide that the table's page may be the stale one.

**Cost.** One look-up for each index entry.

**Test.** `TestImportRefusesAnIndexThatDisagreesWithItsTable`.
