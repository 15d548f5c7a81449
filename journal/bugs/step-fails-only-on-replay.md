# A transaction that had given up its memory went on though a step failed when it was run again

A model found this by reading, in the part `sync-fixes`.

**How it showed.** Only in a test that alters a kept request. The next statement was answered from a state that lacked the transaction's own write. No statement is known to fail so by itself.

**Cause.** For a remote transaction, a step's failure is part of the answer, and the second run threw its answers away.

**Fix.** A digest of each of a writer's answers is kept, and a second run that differs ends the transaction with `snapshot_expired`.

**Cost.** One more digest of each answer. A remote writer that has listed bytecode with `EXPLAIN` may have to begin again after it has given way.

**Test.** `TestATransactionEndsIfAStepFailsOnlyWhenItIsRunAgain`.
