# A restore brought back lost commits without their keys

A model found this while it fixed [the same fault of queued writes](backup-after-recovery-pays-twice.md).

**How it showed.** After `recover` and a `restore` of a newer export, the repeat of a keyed payment that the file held paid again. So did a queued write with no verdict, if a later export was restored after a second recovery.

**Cause.** An export had no keys, and did not pass on the queues of a file that had been restored.

**Fix.** An export names the keys of its last 262,144 keyed commits, and says from where that list is whole. The leader gives those that it lacks the outcome `maybe_undone`. Both lists pass on to later exports, and the `history-*` and `abandoned-*` files have them too.

Keeping the whole table of keys in the file would have given a repeat its first results. But those may hold deleted rows, and a busy strand's table doesn't fit in a transaction.

A file that holds lost commits without all their keys is refused. Nothing else is safe: a new key and one that only the lost history knew are the same to every device that is left. An admin who prefers the rows says so by editing the file. A file that names no position, such as a script, is the admin's own rows, and brings back no key.

**Cost.** An export reads the table of keys, and grows by 15 bytes for each, up to about 4 MiB. A restore of lost commits carries those within its 32 MiB. With the most keys, all lost, one restore took 7 s on a busy machine, and an export 1 s.

**Test.** `TestADirectWriteThatIsRestoredAfterARecoveryKeepsItsKey`, `TestAnExportPassesOnWhatARestoreBroughtBack`, `TestLostCommitsAreNotRestoredWithoutTheirKeys`, `TestAListOfKeysSaysFromWhereItIsWhole` and `TestAnExportThroughTheAPIHasItsKeys`.
