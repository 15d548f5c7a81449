# A search index that stores no text made `histories` fail

A model found this, in the part `operator`.

**How it showed.** The admin got `table does not support scanning`, and so no name to choose. The table could not be dropped from a frozen history.

**Cause.** The comparison scanned every virtual table, and stopped at the first error.

**Fix.** The report says that such a table can't be compared, and goes on. So does that of an abandoned copy.

**Cost.** None.

**Test.** `TestHistoriesAreComparedThoughASearchIndexCannotBeRead`.
