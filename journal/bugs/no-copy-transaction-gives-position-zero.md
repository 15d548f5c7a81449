# An empty transaction on a voter was at position 0

A model found this, in the part `connectors`.

**How it showed.** With no copy, a `View`, `Update` or `Commit` that ran nothing gave 0, just after a read at 4.

**Cause.** Only a statement opens the voter's snapshot.

**Fix.** Such a commit runs one.

**Cost.** A round trip, for an empty transaction.

**Test.** `TestAnEmptyTransactionWithNoCopyHasAPosition`.
