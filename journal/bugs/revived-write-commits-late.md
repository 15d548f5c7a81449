# A queued write that a backup brought back committed after later ones

`strandlab faults` found it, with seed 44003 (`damaged-disk`). A model traced it from the record.

**How it showed.** Damage took two unsent writes from an outbox, and those behind them committed. The disk was then restored from just before the damage. One of the two was rejected, as "later writes went ahead without it". The other committed, 1,200 positions late.

**Cause.** The leader keeps the order of the writes of each run of a device. The write that committed was the last of an earlier run, and nothing ordered one run after another.

**Fix.** The leader keeps each device's latest queued commit. A write that was queued under another disk id says how far the commits are known to come before it: those that its replica had then, and those of earlier entries of its outbox. If another run has committed beyond that, it is rejected, and so is its key.

| Option | Why not |
|---|---|
| A delivery names the earlier runs that its outbox has lost | A disk from before those runs has never heard of them |
| Runs are ordered by the device's clock | A clock that was once fast would get every later write rejected, and a slow one would let the fault through |
| Any write from before a restart is checked | One that is queued offline after a restore can't be told from one that the restore brought back, and it must commit |

**Cost.** A row of about 100 bytes for each device that queues, which changes with each batch that holds its queued commits, and about 15 bytes for each entry of an outbox.
A write that can't be placed is rejected, though it may have been in order. That takes a disk that has lost queued commits, a write that is queued before it catches up, and then a second restore, move or damage before that is sent.
A leader of an earlier release ignores the field, and a write that such a release queued has no disk id. They commit late as before, as does one whose disk was rolled back unnoticed.

**Tests.** `TestAQueuedWriteThatABackupBringsBackDoesNotCommitAfterLaterOnes` and `TestABackupsWriteThatWasMadeAgainUnderItsKeyLetsNoOtherCommitLate`. `TestTheWritesOfSeveralRunsCommitFromAFolderThatWasMoved` and `TestAWriteThatIsQueuedAfterARestoreCommits` show what must still commit.
The case was also run on the programs, with `cp -a` for backups, and with the second release as either device.

The checker took every rejection for a want of credit, and so had flagged the first one too. It now demands of these that the disk was lost and another write went ahead: `TestAWriteIsPassedOverOnlyIfItsDiskWasLostAndAnotherWentAhead`.

## What the lab demands

Its checker skipped the order of queued writes across any lost disk. It now flags one that commits after a later one, if the ledger shows that it did so after a further loss had begun: `TestARevivedWriteMustNotCommitAfterALaterOne`.
A write that lands after only one loss is still let pass, since it may have been on its way, and the leader can't place that.

The rule found nothing in two long runs' records, a run of disk faults, and 420 seeds of the simulation. Those seldom revive a write, so only its stories have been seen to fail it.
Rejections for order are judged as before. A record can't show when another write committed, or whether a crash lost a position that a device with no copy had heard, so a stricter rule could raise false alarms.
