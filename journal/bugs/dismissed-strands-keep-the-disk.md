# A host that was short of disk kept the strands that had removed it

A model found this by reading, and it was then reproduced.

**How it showed.** A guest's writes were refused for want of disk, while a strand that had removed the host stayed on it. Only a new guest or a short quota had such a strand deleted.

**Cause.** The call for room came from the quota alone.

**Fix.** A voter also makes that call when its disk, and not its quota, refuses a write, an entry or a copy.

**Cost.** The write that finds the shortage is still refused. Its repeat finds the room.

**Test.** `TestAHostThatIsShortOfDiskDeletesTheStrandsThatHaveRemovedIt`.
