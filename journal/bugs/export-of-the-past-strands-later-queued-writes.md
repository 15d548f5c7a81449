# An export of the past held back later queued writes

A model found this while it tested recoveries with `export --at`.

**How it showed.** After `recover` and the restore of such a file, queued payments that had committed after its position got `maybe_undone`, and never ran.

**Cause.** The file said how far each queue had got when it was written, not at its position.

**Fix.** It takes the queues from the rewound pages. A leader writes them only at the end of a batch, so within one they would say too little, and a write could count twice. There the file still has today's. Letting a write's own position overrule the file was not safe: it may have committed unheard in another history.

**Cost.** None, but the fault stays for a position in the middle of a batch. The next position or an earlier one may do.

**Later.** `restore` now refuses an export of lost commits, and [exports list no queues](../backups.md), which ended the rest.

**Test.** `TestNoExportOfALostPastIsRestoredAndNoLaterWriteIsHeldBack`.
