# A voter that woke missed a clone that had reached only its third relay

A model found this by reading, and a test then showed it.

**How it showed.** An only voter was paused while its clone spent a credit, with two of three relays out of the clone's reach. The original woke, and spent it again.

**Cause.** It looked for a clone's mark with one search, which ends once two relays have been asked and either has a record. Both had the original's own.

**Fix.** After a pause it asks each relay apart, and files no mark until it has.

**Cost.** The first answer after a pause waits for the slowest relay, for 2 s at most, and not for the faster of two.

**Test.** `TestAnOnlyVoterThatWakesFindsACloneThatReachedOnlyOneRelay`.
