# An import called a sound index damaged

A model found it, testing the operator's tools (`ops`).

**How it showed.** A file from SQLite 3.40 with an index on `round(x, 2)` was refused.

**Cause.** Such functions differ between versions, so the index is stale in this one.

**Fix.** If the check fails, indexes on expressions are rebuilt and it is run again.

**Cost.** None for a file that passes.

**Test.** `TestImportRebuildsAnIndexOnAFunctionThatHasChanged`.
