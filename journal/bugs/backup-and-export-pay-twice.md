# A restored export paid an earlier run's queued write twice

Two models found this, in the parts `members` and `upgrade`.

**How it showed.** A phone committed queued writes in two runs, and an export held both. After a recovery and the restore of that export, the first ran again if the phone came back from a backup, or had the fourth release.

**Cause.** The export named only each device's last run, since an outbox has the verdicts of the earlier ones and says where they committed. A backup may lack them, and an older program doesn't say.

**Fix.** An export lists every session's highest number. The admin's device leaves out of the restore those that the strand has reached. The list is now too long for a header, so it precedes the pages, as the keys do. Carrying each device's last position instead would have been smaller, but positions can't be compared across histories.

**Cost.** 24 bytes of an export for each run of each device, and at most 12 MiB.

**Test.** `TestARestoredWriteOfAnEarlierRunDoesNotRunAgainFromABackup`.
