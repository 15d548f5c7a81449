# A restart after a failed sync lost commits at the next power cut

A model found this, in the part `disk`.

**How it showed.** Three voters' thin volumes filled, so a sync of each log failed. The nodes were stopped, given room and started, and acknowledged 20 payments. After a power cut every log had a hole, and the payments were gone.

**Cause.** Linux keeps the pages of a failed sync in its cache, and calls them clean. The next run read them back and synced the file, which wrote nothing. Its new segment continued a write that was on no disk. Within one run the write was repeated, but not across two.

**Fix.** Each file that a start reads back was gone through.

| File | Now |
|---|---|
| The log | Its last write is made again, unless the pulse vouches for it. While the disk refuses that, readers are served, but a voter acknowledges none of it |
| Pebble's logs and manifest | Opening for writing already copied them to new files. On a full disk the last log is now written over itself |
| A page file whose roots differ | The later one was already written again. If the disk refused, a bare sync ended the doubt. It now stays: no slot is reused or freed, and the log is not trimmed |
| A page file whose roots are equal | One may be a copy that never reached the disk. The first checkpoint writes the root that it keeps again, before it overwrites the other |
| A folder that was copied | If a file's sync fails, the start fails, and leaves the file's pages dirty. So the next start's sync writes them or fails too |
| The seal | No change: a start that finds it touched writes a new one |
| The key, and other secrets | No change: each gets its name only after its sync |

**Tried and dropped.** The first fix synced each file and dropped it from the cache before reading it, so that a start would see what a power cut leaves. That needs no room, and passed on the simulated disk. On real ext4 the dropped blocks then gave `EIO` until the next mount, so all three voters took their logs for damaged and none would vote. The same happens if the kernel drops those pages by itself before the restart. That loses nothing, and a reboot in place of the restart avoids it.

Keeping a root's doubt at first made `TestPowerCutAtEveryWrite` fail now and then: one refused write at the open left the doubt to the next operation. The open now repeats each step before it gives up.

**Cost.** One repeated write at a start after a kill or a failure. A strand's first checkpoint after it opens writes one more page.

**Test.** `TestWhatARestartFindsAfterAFailedSyncIsDurable` fails each sync in turn. The others are `TestNoPromiseRestsOnAWriteThatARestartCouldNotRepeat`, `TestACopyWhoseSyncFailedIsMadeDurableByTheNextStart` and `TestARootsCopyThatNeverReachedTheDiskIsNotReliedOn`. Their disk, `pagecache`, behaves as Linux does. The simulator's machines now have it too, with the fault `failing syncs`.
