# A transaction that lost its copy failed as internal

A model found it, testing the core (`core`).

**How it showed.** A running node told an open transaction "the node is closed", so neither `Update` nor a client began again.

**Cause.** Dropping the copy closes and reopens the strand, and the error of that has no code.

**Fix.** A transaction gets `snapshot_expired` in its place. `Begin`, `Update` and `View` go on with the reopened strand.

**Cost.** None.

**Test.** `TestATransactionThatLosesItsCopyBeginsAgain`.
