# A guest of a recovery that was given up failed its host's health check

A model found this, in the part `hosts`.

**How it showed.** After `choose` picked the old history, a host that only the recovery had gave 503 for good, and could evict the guest only by force.

**Cause.** Health and eviction took it for a strand that still counted on the host.

**Fix.** Health leaves it out, `guests` lists it as removed, and an eviction saves it to a file and deletes it.

**Cost.** It keeps its room until it is evicted.

**Test.** `TestAGuestWhoseHistoryWasGivenUpIsNoAlarmAndCanBeEvicted`.
