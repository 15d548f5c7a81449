# One slow disk kept the sound voters from voting after a power cut

A model found this, in the part `core`.

**How it showed.** With syncs of 2.4 s on one of three hosts, no roll call ever succeeded.

**Cause.** A voter had 3 s to save the caller's claim, perhaps behind another sync, and each try made a new claim.

**Fix.** A voter that is still saving after a second promises its answer, and then has 10 s. A silent one is still given up after 3 s.

**Cost.** A roll call may wait 10 s for a disk that has only just hung.

**Test.** `TestARollCallWaitsForASlowDisk`.
