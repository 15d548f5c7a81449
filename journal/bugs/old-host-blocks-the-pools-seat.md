# A pool gave its own seat to a host that was too old to take it

A model found this, in the part `hosts`.

**How it showed.** During an upgrade a dead voter of the pool's table was never replaced, and a second death stopped the pool.

**Cause.** A host with storage counted as kept, though the leader refused it a seat.

**Fix.** Reports carry the host's level. One below the pool's counts only if it votes already.

**Cost.** Two bytes in each report.

**Test.** `TestThePoolsOwnSeatGoesToAHostThatIsNewEnough`.
