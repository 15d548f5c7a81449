# A full host could not evict a guest whose history was abandoned

A model found this, in the part `operate`.

**How it showed.** The host had no room for the `abandoned-*` file, so `guests evict --force` gave `disk_full` for ever, though the guest's own pages took that room.

**Cause.** An eviction first saved such commits, whatever the force.

**Fix.** A forced one still tries, and goes on with a warning in the log if that fails.

Cost: those commits are lost, as the manual says of force.

**Test.** `TestAForcedEvictionDeletesAGuestWhoseAbandonedHistoryCannotBeSaved`.
