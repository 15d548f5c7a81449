# A full host could not evict a creator

A model found this, in the part `upgrade`.

**How it showed.** `guests evict CREATOR --force` gave `disk_full` and freed nothing, though that creator's guest had 40 MB.

**Cause.** The bar was recorded first, which needs room.

**Fix.** A forced eviction on a full disk deletes first, and bars afterwards. A full host takes no strand meanwhile. A guest that the host has left, but has had no room to bar, is barred once there is room.

**Cost.** A restart before then forgets that bar. The error had said that it was not made.

**Test.** `TestAFullHostEvictsACreator`.
