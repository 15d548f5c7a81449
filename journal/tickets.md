# Verdicts and order for writes that a disk has lost

## The problem

A write that is queued offline is on one disk. Three faults followed from losing that disk, or restoring an older copy:

1. A write that had never reached the leader got no verdict. `Await` said `not_found`, as for a mistyped id. One that had reached it got its verdict only on a device with a replica, and only if the restore was noticed.
2. A write that a backup brought back committed after later ones, if the rollback went unnoticed.
3. A write that was on its way as its disk was lost committed after the next run's. That was only a lead from reading, until a test that held one message up for a minute left the counter at the old write's value.

## Ids that check themselves

[The earlier fix](bugs/lost-write-not-found.md) wouldn't cancel an unknown id, since "rejected" might then be said of a payment whose id was mistyped. So an id now ends in 32 bits of a hash over the device, the strand and the rest of the id. `Await` of a genuine id that the outbox lacks sends a cancellation, and gives the leader's answer.

| Option | Verdict |
|---|---|
| A MAC under the device's key | No better than a plain hash. The check guards against mistakes, and whoever can await a write can cancel it |
| Hide the check in the incarnation, so that ids keep their length | It misses a wrong sequence number, which is the likeliest slip |
| Leave the idempotency key out of the id | The answer would be "rejected" for a payment that another attempt had made. With it, an id with a UUID for a key is about 95 characters, against 18 before and 27 with no key |
| Put the cancellation in the outbox, as for a transaction in doubt | A dismissed write would be listed again, and an application might act on it twice |
| Ask only after a restore that was noticed | It leaves the unnoticed rollback silent |

Two traps. A cancellation makes the leader pass over the earlier writes of its run, so `Await` first waits for those that the backup still holds. And damage can leave only an entry's index, which therefore keeps the id's ending too. The test of damage found that.

**Cost.** Longer ids, and 10 to 80 bytes twice for each entry. After a restart a dismissed id gives its verdict again, or `no_quorum` offline.
Ids of earlier releases have no check. They still get any verdict that the strand has, now from the leader, so that needs no replica either.

The test for a device with no copy found another fault: it never warned that its folder had been restored, since only a replica's catching up noted that. Its membership now records the disk.

## Order

Every queued write says how far its device's commits are known to come before it, and the leader compares that with the device's latest queued commit.

- **A write of an earlier run** is rejected if another run has committed beyond that. It used to be checked only if the disk's id had changed. The price is that a write is rejected, with its reason, if it was queued after a restore that lost commits, before the device had caught up, and the application restarted before sending it. The two cases [can't be told apart](recovery-limits.md#a-write-that-is-queued-after-a-restore-and-waits-through-a-restart).
- **A write of the present run** used to be exempt. It is now refused, and the refusal names the commit. A run that hears that is still alive after that commit, so it sends the write again with the later position. A dead run's delayed message is never sent again.

A read index before each run's first write would have done too, but costs every waking phone a round trip. The refusal costs one only after a disk has lost commits.

## What a second model's review found

- **A wrong find: that an upgrade rejected queued writes.** Releases before 81810f18 kept no position with an entry, and none for a dismissed commit, so 74055448 exempted their entries. A further review brought one back from a backup, and it committed after a later write.
  The exemption is gone again, and was never needed: a leader of 81810f18 [notes no commit of those releases](bugs/upgraded-moved.md), and earlier leaders note none at all. Its test had aged the device's folder but not the leader's row, which no release can have left.
- **Awaiting a dismissed write could lose committed ones.** If a recovery had lost its run, the cancellation could reach the new leader before they were sent again, and they were passed over. It now names the write before it, so a leader that lacks that refuses it.
- **Going back from a recovery switched off the guard against revived writes.** A recovered history's positions are far above the old one's, and the outbox kept the highest at which it had committed. So back on the old history it claimed to know of every commit, for good, and a revived write committed after a later one.
  The first fix let the commit of a run's last write replace that position. A backup from before then kept the fault, so that rule now serves only folders that went back under an earlier release.
  Before such a move the outbox now lowers all its positions to that of the fork, and it takes none from a replica that has diverged. The price: a write of an earlier run is rejected, with its reason, if its device has dismissed a commit from after the fork on the old history. If the fork's position is unknown, as for an earlier release's recovery, any dismissed commit counts.
  Two simpler rules were dropped, by reasoning, since they would reject good writes. Clearing the position at the move forgets a dismissed commit on the old history. Taking every new verdict's position fails when two verdicts arrive out of order.

Restarts, power cuts, a dropped copy, a recovery and three ways of joining again rejected nothing: `TestTheWritesOfSeveralRunsCommitAfterOrdinaryEvents`.

## Tests that changed

| Test | Why |
|---|---|
| `TestAWriteThatIsQueuedAfterARestoreCommits/restarted` | It demanded the commit that is now rejected, and now demands the rejection |
| `TestARevivedWriteNeverCommitsLate`, `TestAQueuedWriteThatARestoredDiskLacksGetsAVerdict` | They were expected to fail, and now demand the right outcome. The first lost its case of a leader of an earlier release |
| `TestTheWritesOfSeveralRunsCommitAfterOrdinaryEvents/an_older_release` | It built that impossible state. `TestWritesOfAnOlderReleaseCommitUnlessTheyAreRevivedLate` demands the same three commits in order, and their rejection if they are revived |
| `TestTheRowsOfACommittedWriteDoNotFailForGood` | `database/sql` gives a context's error without asking the driver, so no driver can pass it. Refusing `RETURNING` under a context that can end was tried, and would break a common idiom. The manual says that such an error is never a refusal, and the test now checks that it carries no code |
