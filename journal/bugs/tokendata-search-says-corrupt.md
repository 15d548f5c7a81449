# A sound search failed as corrupt with `tokendata=1`

A model found it, testing the clients and connectors (`clients`).

**How it showed.** A search for a word just after a frequent one failed.

**Cause.** A fault of SQLite 3.54.

**Fix.** SQLite 3.55.

**Cost.** See [the upgrade](edited-document-outlives-delete.md).

**Test.** `TestASearchWithTokenDataFindsNoCorruption`.
