# A restored host stored a guest again that it had evicted

A model found this, in the part `operate`.

**How it showed.** After a forced eviction that the strand never heard of, the host's folder was emptied or restored. It listed the strand as barred, and yet voted in it and took its commits.

**Cause.** Only the record of leaving kept a strand from coming back, and that was lost with the disk. A bar counted only against a new enlistment.

**Fix.** A strand that is barred is not fetched again. If the disk has it already when a relay gives the bar back, the host leaves it as an eviction without force does, and tries until that works.

Force was ruled out there: a relay's record may be stale, and nothing that is automatic may delete a strand's last copy.

Cost: a restored host stores the guest until the strand can do without it. A device that evicts a strand, joins it as a member and then loses its disk needs `guests unbar` to get it back.

**Test.** `TestAHostThatGoesBackKeepsNoGuestThatItHadEvicted`.
