# Selecting a search table's hidden column always conflicted

A model found this, in the part `isolation`.

**How it showed.** A view showed the FTS5 column that has the table's name. An interactive transaction that selected it, and wrote, never committed.

**Cause.** The column's value is the number of FTS5's cursor, which counted all of a connection's searches. The device's count and the leader's differed.

**Fix.** The count starts again with each statement. Leaving the column out of the digest would have needed its origin through every view and expression, and would still have shown one strand how often others had searched.

**Cost.** None. Such a transaction still conflicts while either the device or the leader has an earlier release.

**Test.** `TestSelectingASearchTablesHiddenColumnDoesNotConflict`.
