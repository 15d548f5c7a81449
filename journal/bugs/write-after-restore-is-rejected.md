# A write that was queued after a restore was rejected if the node restarted

A model's review of the permanent limits found this.

**How it showed.** A folder was restored, a payment queued offline, and the node restarted. The payment was rejected as out of order.

**Cause.** Every write of an earlier run was taken for one that a backup might have brought back.

**Fix.** An entry names the line of runs in which it was queued. While the machine's memory proves that line unbroken, it counts as this run's. A trusted disk proves nothing.

**Cost.** Nine bytes for each entry. After a reboot it is [still rejected](../recovery-limits.md#a-write-that-is-queued-after-a-restore-and-waits-through-a-reboot).

**Test.** `TestAWriteThatIsQueuedAfterARestoreCommits`.
