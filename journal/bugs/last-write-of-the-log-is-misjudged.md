# A start can misjudge the log's last write

Models found both cases, one by reading and one [on ext4](failed-sync-then-restart-loses-commits.md). **Both are open,** and no fix was built.

| The last write | The start takes it for | Harm |
|---|---|---|
| Was synced, and rotted after a power cut that took the pulse | Torn | The voter forgets it and keeps its disk id. After a power cut it needs a roll call anyway, so a commit is lost only if no other voter has it |
| Failed its sync, and gives `EIO` until ext4 is mounted again | Damage | The voter gets a new disk id, and waits for the others. Nothing is lost |

**Cause.** Nothing durable says whether the last sync ended. A write that was torn, and one that was whole and then rotted in the same sectors, leave the same bytes.

**Why they stay.** Only a second sync before each acknowledgement could record that, which would double the disk's part of every commit. Taking an unreadable end for torn would cure the second case, but extend the first to bad sectors, and so trade a wait for a loss. Doing that only if the machine has not rebooted would be safe, but the store doesn't know.

**Tests.** `TestASyncedLastWriteThatRotsAfterAPowerCutIsNoticed` and `TestAWriteThatWasNeverSyncedIsNoDamageIfItCannotBeRead` are expected to fail.
