# A revived write commits late, behind one that was made again under its key

A model found it, testing [the fix for revived writes](bug-revived-write-commits-late.md). It is open.

**How it showed.** A backup held a keyed write, and another of a later run. An older backup was restored, a new write committed, and the keyed one was made again. When the newer backup was restored, its second write committed over the new one.

**Cause.** The keyed write is given its key's verdict. The outbox takes that position for its own, and so holds that every commit up to there came before its next write.

**Options.** None was built, for want of time.

| Option | Why not |
|---|---|
| The outbox ignores the positions of keyed writes | A plain move would get good writes rejected |
| The leader raises the device's row past the recalled position | A write that is queued just after catching up, and then moved, would be rejected |
| The verdict says that it is another attempt's | It looks sound, but changes the protocol, and the session must store it for a reply that is lost |

**Test.** `TestARevivedWriteNeverCommitsLate` is expected to fail. It also shows an unnoticed rollback, and an earlier release, for which it hides the field that such a release lacks.
