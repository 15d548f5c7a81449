# A write queued during a second join was taken for a backup's

A model found this, in the part `ledger`.

**How it showed.** A device that had forgotten a strand began to join it again, queued a write, and crashed. The write was rejected as having come back from a backup.

**Cause.** The write knew of no position, so the device's last queued commit of its former membership seemed to be later.

**Fix.** A write also counts as following the position at which its device joined. A real backup from before then has the older membership, and its writes are refused for that.

**Cost.** None.

**Test.** `TestAWriteQueuedDuringASecondJoinOutlastsACrash`.
