# The command line doubted a write that it had been told of

A model found it, testing the clients and connectors (`clients`).

**How it showed.** `sql` asked for 30 s, left 28 entries in the outbox, and said that the write may have taken effect.

**Cause.** Once the results are gone, each repeat gets `unknown_outcome`, which is no verdict.

**Fix.** It waits for the outbox to settle that answer's id, and reports the position. `withdraw` would have served, but would also reject a write that was only in doubt.

**Cost.** The outbox keeps one entry. The output has `results_lost` in place of rows and counts.

**Test.** `TestAWriteWhoseResultsAreGoneIsSaidToHaveCommitted`.
