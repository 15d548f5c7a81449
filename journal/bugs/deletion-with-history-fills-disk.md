# With history on, the deletion that `disk_full` advised filled the disk for good

A model found this, in the part `stress`.

**How it showed.** With 90 MB free, an admin deleted 59 MB. Free space fell to 0, and all the node's strands stayed stopped, even after a restart.

**Cause.** The deleted bytes go into the log as the record, which a trial left out of the disk that it asked for. The archive then stored the record again, before it asked whether there was room to keep it.

**Fix.** A trial counts the record, so such a deletion is refused with the advice to change fewer rows at a time. The archive doesn't write what it would only have to drop.

**Cost.** On a tight disk, a strand with history must delete in smaller parts.

**Test.** `TestADeletionWhoseRecordHasNoRoomIsRefused`.
