# A restored host evicted a guest on the word of a stale relay

A model found this, in the part `recover-fixes`.

**How it showed.** A guest was evicted, and let back while one of its host's relays was off. The host was later restored while the other was off. It took the stale bar, left the strand, and barred it anew.

**Cause.** [The fix](restored-host-takes-back-a-barred-guest.md) that finishes an eviction after a restore acted on one relay's record.

**Fix.** It acts only once this run has read all the host's relays.

Cost: while one of them is dead, a restored host keeps a guest that it had evicted, until the operator evicts it again or drops that relay.

**Test.** `TestARestoredHostEvictsNoGuestOnTheWordOfARelayThatMissedItsReturn`.
