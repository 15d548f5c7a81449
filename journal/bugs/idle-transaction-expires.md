# An idle transaction ended when others needed its memory

A model found this, reading the guarantees for limits that had no proof.

**How it showed.** On a node that was short of memory, a transaction that had been idle for 2 s got `snapshot_expired` at its next statement.

**Cause.** [The budget](../memory-budget.md) takes an idle transaction's connection, and nothing could give it another.

**Fix.** It keeps its snapshot, on which its statements always give the same answers. Its next statement takes a new connection, and first replays its record. A reader replays only its savepoints and pragmas. A storage device keeps the requests that it has answered for another device, which has the record.

A second model then got a false conflict, for a transaction that had been given row ids in advance. The replay now repeats those renumberings.

**Cost.** That statement takes as long as the earlier ones did, and may get `overloaded` as any does that finds no memory. A remote writer's requests stay in memory, within its session's limits.

**Test.** `TestATransactionThatGaveWayGoesOnAsIfItHadNot` and `TestATransactionThatWasGivenRowIDsInAdvanceGoesOnAfterGivingWay`.
