# A restore that lacked room erased the history that it was to be made from

A model found this, in the part `backups`.

**How it showed.** `restore --at` on an only voter with a tight disk gave `disk_full`. Once room had been made, it gave `history_gone`.

**Cause.** It exported the earlier state without asking for room, and the archive was trimmed by the room of that instant.

**Fix.** The export asks first, as the restore's other copies do. An archive's allowance adds back what the node's temporary folder holds. Waiting for a shortage to last would not have done, since a large restore takes minutes.

**Cost.** Once that folder has been used, each trimming lists it and measures the disk afresh.

**Test.** `TestARestoresTemporaryFilesCostNoHistory`.
