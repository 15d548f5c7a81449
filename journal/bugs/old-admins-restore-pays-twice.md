# An earlier release's restore brought back a payment without its key

A model found this, in the part `mixed`.

**How it showed.** A recovery lost a keyed payment. An admin whose laptop had the last release restored an export that held it. The payment's repeat then ran again.

**Cause.** Only the restoring device read the file's keys and queues, and only it refused a file that lacked them. The leader took a restore that claimed nothing.

**Fix.** Every restore of level 3 says what its file claims, even if that is nothing. In a strand that has been recovered, the leader refuses one that doesn't, before it runs. Another model found that a history which was chosen over a recovery needs the same.

**Cost.** There, an admin must upgrade before any restore, even of a harmless file. Only the file could tell those apart, and the leader doesn't have it.

**Tests.** `TestAnEarlierReleasesRestoreIsRefusedOnlyAfterARecovery` and `TestAnEarlierReleasesRestoreIsRefusedAfterAChoice`.
