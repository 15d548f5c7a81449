# A device with room for one copy never caught up after a rewrite

A model found it, testing the core (`core`). A fix was landed and undone, and none can keep the promises.

**How it showed.** Three voters had disks of 1 GiB and a strand of 480 MB. Every row was rewritten while one was away. It then fetched pages until 125 MB were left, and stayed there, saying that its disk was full.
With another voter away, nothing committed.

**Cause.** A copy keeps the old pages until the new ones are all there, so that the device stays readable.

**The attempt (6d0e379).** A storage device deleted its page file and was repaired as after damage, once its disk had been full for a minute, the copy would have fitted in place of that file, and a majority had confirmed a later state. The finder's case caught up in 69 s.

**Why it was undone.** A second model (`late-host`) made it delete for nothing in two ways. With another program keeping the disk full, a voter with room for three copies deleted its pages. Under a btrfs snapshot or a hard-link backup, deleting freed nothing. In both the voter stayed stuck, as before, but now answered no stale reads and had nothing for `recover`. The first could be guarded against, but a node can't learn beforehand what deleting a file will free. [An error must not lead to erasing](../disk-states.md), and a stuck, readable copy is the lesser harm. Free space ends the wait.

**Why no fix is possible.** Stale reads must work whenever the others vanish, and never go back. So at every moment the device must hold some whole state, no older than its last. Disks are finite, so the others may have only the newest. Let the rows be random, before and after. Just before the last byte of the new state arrives, the device needs all of the old one and all but that byte of the new, and neither says anything of the other. That is two copies.

**What is done instead.** The choice is the user's, and dropping a copy and fetching one were already there in every interface. What was missing is that the device says so: in its status, and in the errors of fresh reads and `SyncOnce`. A storage device must first give up its storage.

**The stuck copy also took the outbox's reserve,** so nothing could be queued. Free space was measured every 100 ms, in which a fast copy fills a small disk. It is now also measured after each megabyte.

**Test.** `TestADeviceWithRoomForOneCopyCatchesUpAfterARewrite` was expected to fail, and waited for the device to act alone. It now demands the advice, that nothing is dropped unasked, and that following the advice works.
