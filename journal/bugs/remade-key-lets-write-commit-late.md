# A revived write committed late, behind one that was made again under its key

A model found it, testing [the fix for revived writes](revived-write-commits-late.md).

**How it showed.** A backup held a keyed write, and another of a later run. An older backup was restored, a new write committed, and the keyed one was made again. When the newer backup was restored, its second write committed over the new one.

**Cause.** The keyed write was given its key's verdict. The outbox took that position for its own, and so held that every commit up to there came before its next write.

**Fix.** A verdict says when its commit is another attempt's, and the outbox places nothing by such a one. The leader keeps that mark for good, since the same backup may ask again.

| Option | Why not |
|---|---|
| The outbox ignores the positions of all keyed writes | A plain move would get good writes rejected |
| The leader raises the device's row past the recalled position | A write that is queued just after catching up, and then moved, would be rejected |

**Cost.** A new field in the protocol and in the sessions, which earlier releases ignore. A row of about 30 bytes for each queued write that gets another attempt's commit.
If the write that was queued again is the only one to have committed in between, the revived ones behind it are now rejected too, though they would have been in order. The leader knows only a device's latest queued commit.

**Test.** `TestAnotherAttemptsCommitDoesNotPlaceTheRevivedWritesBehindAKey`. `TestARevivedWriteNeverCommitsLate` is still expected to fail, for an unnoticed rollback and for an earlier release.
