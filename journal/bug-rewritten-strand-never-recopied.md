# A device with room for one copy never catches up after a rewrite

A model found it, testing the core (`core`). **It is open.**

**How it showed.** Three voters had disks of 1 GiB and a strand of 480 MB. Every row was rewritten while one was away. It then fetched pages until 125 MB were left, and stayed there, saying that its disk was full.
With another voter away, nothing committed.

**Cause.** A copy keeps the old pages until the new ones are all there, so that the device stays readable and a voter keeps what it has acknowledged.

**Why it is not fixed.** No code was tried. Both cures give up more than the fault costs:

- Dropping the old pages. A device can't tell a disk that is too small from one that another program has filled for a minute, and [an error must not lead to erasing](disk-states.md).
  A voter that had dropped its pages, and then lost a fellow, would need `recover`. Today some free space is enough.
- Refusing before the disk fills. How many pages differ is known only as they are compared, and most copies change few.

Free space ends it. So does emptying the device, or on a phone dropping the copy and fetching it again.

**Test.** `TestADeviceWithRoomForOneCopyCatchesUpAfterARewrite`, which is expected to fail.
