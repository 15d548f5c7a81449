# One slow disk kept the sound voters from voting after a power cut

A model found this, in the part `core`.

**How it showed.** With syncs of 2.4 s on one of three hosts, no roll call ever succeeded.

**Cause.** A voter had 3 s to save the caller's claim, perhaps behind another sync, and each try made a new claim.

**Fix.** A voter that is still saving promises its answer each second, for up to 10 s, unless one write has taken 4 s. A silent one is still given up after 3 s. One promise of 10 s was tried first, and let a hung disk keep a rebooted voter from its new seat for over 15 s.

**Cost.** A roll call may wait 6 s for a disk that has only just hung.

**Test.** `TestARollCallWaitsForASlowDisk`.
