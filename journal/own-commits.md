# Own commits after a crash

**The problem.** A stale read says when it lacks a commit that its device has acknowledged. The device knew that from a number in memory, saved when it stopped or was suspended.
After a crash the number was gone, so a user who had just paid could be shown the old balance with no warning. The fault checker excused it.

| Option | Cost |
|---|---|
| Sync the number before acknowledging | A sync in every payment's wait |
| Mark the strand once, before its first commit after each waking | A sync beside the cold path, and a phone with a full or hung disk could no longer pay |
| Doubt after every start | No state at all, but the label would be on every offline launch, and would soon be ignored |
| **Doubt after a start that finds no mark of an orderly stop** | A file removed at the start and written at the end |

The mark is a file and not a key, because a node must start on a full disk, and can then still remove a file. It is left only if every strand has saved what it knew, its own doubt included. Otherwise a crash followed by an orderly stop would clear the doubt.

The doubt ends with any read index, which covers every earlier commit. The first stale read asks for one in the background and doesn't wait, so that a server's idle strands stay asleep and an offline read stays instant.

Saving at `Suspend` is gone. To count that as an orderly stop, `Resume` would have to remove the mark durably before the next payment. So an app that its phone has killed shows the label until it is online again.
