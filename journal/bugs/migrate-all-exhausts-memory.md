# `migrate --all` ran a leader out of memory

A model found this, in testing limits under stress.

**How it showed.** A node with `GOMEMLIMIT=700MiB` migrated 16 strands of 55 MB, and passed 1,000 MiB. Many sorts, open transactions, large requests or large replies at once did the same.

**Cause.** Each piece of work was bounded alone, and nothing added them up. SQLite's memory is outside Go's heap, so Go's limit never saw it.

**Fix.** [One budget for the node](../memory-budget.md). The same migration now peaks at 357 MiB, where one strand at a time took 338.

**Cost.** On a small node, large work runs one at a time, and can be refused.

**Tests.** `TestLargeWritesTakeTurnsAtALeadersMemory`, `TestEveryUseOfMemoryDrawsOnTheBudget`, `TestAbandonedTransactionsGiveWayToNewOnes`, `TestAReplyThatNobodyReadsGivesWayToAnother`, `TestARequestThatTheNodeCouldNotHoldIsRefused`, and those of package `ration`.
