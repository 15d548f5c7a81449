# Idle strands' histories filled a host's quota

A model found this, in the part `stress`.

**How it showed.** Six strands of 50 kB with histories went idle, and another creator's strand then got `disk_full`.

**Cause.** Each history took half of the room that was left at the time, and was trimmed only when its own strand committed.

**Fix.** When a strand grows, the host trims the histories that are now over their share by more than a seventh, and opens their strands if it must.

**Cost.** One pass over the quota's counts, at most once a second. Only a quota sets it off, and not a disk that something else fills.

**Test.** `TestAnIdleStrandsHistoryGivesWayToAnotherStrand`.
