# Moving a relay to a nearer place split its strands

A model found it, in testing the fixes to how devices find each other.

**How it showed.** In random moves of a relay on loopback, a member was now and then cut off for 20 s or over a minute. With the old copy 40 ms further away than the new, the voter never took up the new one, and a phone that restarted got `no_quorum` for as long as both ran.

**Cause.** A device tries the new address by a connection of its own, and then asks the old copy once more, in case both are one relay that has restarted. The trial connection had never been used, so it was closed as idle as soon as its own ping was answered, and that ended the trial. Only an old copy that answered first let it succeed. In the tests on the virtual clock, all relays were equally far.

Wrong guesses: that the leader's calls missed the phones, since the outages ended about when its last call is made, and that the copies shared a run's name.

**Fix.** The trial connection counts as used when it is opened.

**Cost.** None.

**Test.** `TestAStrandFollowsItsRelayToANearerPlace`.
