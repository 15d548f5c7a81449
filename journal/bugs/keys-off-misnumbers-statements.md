# With foreign keys off, an error blamed the next statement

A model found this, in the part `connectors`.

**How it showed.** `Error.Statement` was one too high, in `Tx` and in `database/sql`.

**Cause.** It counted the hidden pragma.

**Fix.** A statement's error leaves those out of its count.

**Cost.** None.

**Test.** `TestAnErrorCountsOnlyTheCallersStatements`.
