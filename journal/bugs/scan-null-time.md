# Scan could not fill a nullable time

A model found it, testing the clients and connectors (`clients`).

**How it showed.** `sql.NullTime` and `sql.Null[time.Time]` failed on a time that had been bound.

**Cause.** They were handed SQLite's text, which they don't take.

**Fix.** The time is decoded for those two types.

**Cost.** None.

**Test.** `TestUpdateIgnoresWithQueuedAndScansNullableTimes`.
