# A start can misjudge the log's last write

Models found both cases, one by reading and one [on ext4](failed-sync-then-restart-loses-commits.md).

| The last write | The start takes it for | Harm |
|---|---|---|
| Was synced, and rotted after a power cut that took the pulse | Torn | The voter forgets it and keeps its disk id. After a power cut it needs a roll call anyway, so a commit is lost only if no other voter has it |
| Failed its sync, and gives `EIO` until ext4 is mounted again | Damage | The voter gets a new disk id, and waits for the others. Nothing is lost |

**Cause.** Nothing durable says whether the last sync ended. A write that was torn, and one that was whole and then rotted in the same sectors, leave the same bytes.

**Fix.** [The pulse is synced](../synced-pulse.md) before anyone hears of a write. So what it lacks was never relied on, whether that is torn or unreadable, and a loss of what it has is damage. The same goes for Pebble's log and its manifest.

**Cost.** A second sync for each.

**Tests.** `TestASyncedLastWriteThatRotsAfterAPowerCutIsNoticed`, `TestASyncedLastBatchThatRotsAfterAPowerCutIsNoticed`, `TestAWriteThatWasNeverSyncedIsNoDamageIfItCannotBeRead` and `TestABatchThatWasNeverSyncedIsNoDamageIfItCannotBeRead`.
