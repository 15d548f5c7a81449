# One download had its strand's other reads refused

A model found this, in the part `memory-fixes`.

**How it showed.** While a client took 48 MB from a node of 512 MiB, another's read of 200 KB got `overloaded`.

**Cause.** Once replies held more than the shared part, every result of over 170 KB in their strands waited, and one reply was enough.

**Fix.** Replies of up to an eighth of the shared part have room of their own, half as large as that part. Exempting them outright would have left their sum unbounded. Lowering a debt as it is sent would be untrue, since the rows are held until the end.

**Cost.** Replies may hold another eighth of the node's limit. Larger results still wait for the download.

**Test.** `TestALongDownloadLeavesBoundedRoomForModestReplies`.
