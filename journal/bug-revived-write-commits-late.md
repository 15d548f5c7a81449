# A queued write that a backup brought back committed after later ones

`strandlab faults` found it, with seed 44003 (`damaged-disk`). A model traced it from the record. **It is open, and no fix has been tried.**

**How it showed.** Damage took two unsent writes from an outbox, and those behind them committed. The disk was then restored from just before the damage. One of the two was rejected, as "later writes went ahead without it". The other committed, 1,200 positions late.
The checker also flagged that rejection, since it knows no such reason.

**Cause.** The leader keeps the order of the writes of each run of a device. The write that committed was the last of an earlier run, and nothing orders one run after another.

**What to try.** A delivery could name the earlier runs whose writes the outbox no longer holds, and the leader would close those.

**Test.** `TestAQueuedWriteThatABackupBringsBackDoesNotCommitAfterLaterOnes`, which is expected to fail.
