# A replica that a rollback had overtaken needed disk for three copies

A model found it, testing the check before a page copy (`late-copy`). **It is open where files can't have holes,** which is everywhere but on Linux and Android.

**How it showed.** After a real rollback of a 200 MB strand, a phone with 370 MB free answered `catching_up` to every read until space was freed. Nothing was lost.

**Cause.** The replica saved its `abandoned-*` file beside its old pages and the new ones that differ.

**Fix.** It now holds two of the three at a time. If the file wouldn't fit, it first gives the new pages back. If those then fill the disk for a minute, it deletes the old ones, provided that the file is durable, a donor has just made an offer, and the strand would then fit.

Deleting old pages was [tried for a crowded disk, and undone](rewritten-strand-never-recopied.md). These differ: they answer no reads, and their rows are in the file.

**Cost.** On such a disk, pages may be fetched twice. If all storage is lost before that copy ends, this device has only the file, and no pages for `recover`.

**Test.** `TestAnOvertakenReplicaNeedsNoRoomForAThirdCopy`, on real files, and with a restart once the old pages have gone. `TestAnOvertakenReplicaNeedsNoThirdCopyWhereFilesHaveNoHoles` is expected to fail.
