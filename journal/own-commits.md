# Own commits after a crash

**The problem.** A stale read says when it lacks a commit that its device has acknowledged. The device knew that from a number in memory, saved when it stopped or was suspended.
After a crash the number was gone, so a user who had just paid could be shown the old balance with no warning. The fault checker excused it.

| Option | Cost |
|---|---|
| Sync the number before acknowledging | A sync in every payment's wait |
| Mark the strand once, before its first commit after each waking | A sync beside the cold path, and a phone with a full or hung disk could no longer pay |
| Doubt after every start | No state at all, but the label would be on every offline launch, and would soon be ignored |
| Doubt after a start that finds no mark of an orderly stop | A file removed at the start and written at the end |

The last was built first. But phones kill apps all day, so nearly every offline launch had the label, which is the fault of the third.

**Now the second, with both its costs taken out.** The mark is synced while the write travels, and the verdict waits for it, which on any working disk is no wait. Two seconds after the last write, or at `Suspend`, the mark is
replaced by the number. A run of writes costs two syncs however long it is, and a strand that the device only reads or stores never has the label.

A full disk can't take the mark, but can still lose a file. So a file says that the marks are complete, a payment on a full disk removes it, and the next start doubts every strand. A hung disk does hold the answer back, for the first write of a run, which is `unknown_outcome` at its deadline.
Answering anyway after a second was considered: a crash would then hide the commit, which turns a needless label into a wrong answer.

Writing the number to a file with no sync was considered too. It survives a killed process, but telling that from a power cut needs a boot id, which each system gives differently and which a lost volume doesn't change.

The doubt ends with any read index, which covers every earlier commit. The first stale read asks for one in the background and doesn't wait, so that a server's idle strands stay asleep and an offline read stays instant.

The two syncs did not show in `tallyfield --scale 0.04` on one overloaded machine of 8 cores. The cold p99 was 474 and 757 ms with them, and 476 and 833 without, in alternate runs. That is too noisy to rule out a few milliseconds.
