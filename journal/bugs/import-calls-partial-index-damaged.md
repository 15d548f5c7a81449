# An import called a sound partial index damaged

A model found it, reviewing the fixes to SQL (`rsql`).

**How it showed.** A file from SQLite 3.40 with an index `WHERE round(x, 2) > x` was refused.

**Cause.** [`REINDEX EXPRESSIONS`](import-calls-sound-index-damaged.md) leaves out an index whose only expression is its condition.

**Fix.** Partial indexes are rebuilt with the others, if the check fails.

**Cost.** Damage that only a partial index shows is mended, and not reported.

**Test.** `TestImportRebuildsAPartialIndexOnAFunctionThatHasChanged`.
