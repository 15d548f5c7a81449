# A start while syncs failed took its records for durable

A model found it, testing voters and failed syncs, in [an earlier fix](failed-sync-then-restart-loses-commits.md).

**How it showed.** Queueing gave `unknown_outcome` on a thin volume, and the node was restarted while syncs still failed. A repeat under the write's key then succeeded, and a power cut lost it. Or the write was sent and committed, and the cut took it from the outbox, so that the app paid again.

**Cause.** The start read the write from the kernel's cache, and only logged its failure to sync it. Every later sync found nothing new to do, and succeeded.

**Fix.** That failure now counts as one unsynced batch. So a sync waits until Pebble has opened for writing, which writes all that it replayed again. The error no longer says that reopening the node settles the doubt.

**Cost.** After such a start, queued writes are sent only once syncs work.

**A disk that refuses even to overwrite,** as a full btrfs does, was at first still believed when a bare sync succeeded. Waiting there would have kept queued writes from being sent after any start on such a disk. Now a start waits only if there is a doubt: unless the last batch in Pebble's log is that of a sync, and the pulse says that this succeeded.

**Test.** `TestASyncWaitsForTheRecordsThatARestartCouldNotMakeDurable`, `TestRecordsThatARestartCouldNotOverwriteAreNotCalledDurable` and `TestADiskThatRefusesToOverwriteHoldsUpASyncOnlyIfItsRecordsAreInDoubt`.
