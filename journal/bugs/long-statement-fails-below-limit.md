# A statement of under 1 MiB failed with "missing NUL terminator"

A model found this, in the part `stress`.

**How it showed.** A `SELECT require(…)` of 1,015,000 bytes failed, unless its column had an `AS`.

**Cause.** SQLite names such a column by its text, and the library reads a name of at most a million bytes.

**Fix.** The engine reads columns' names itself.

**Cost.** None.

**Test.** `TestAColumnsNameMayBeAsLongAsItsStatement`.
