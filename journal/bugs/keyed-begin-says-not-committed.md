# The repeat of a keyed transaction failed at its BEGIN, and didn't say that the first might have committed

A model found it, testing the core.

**How it showed.** A Hrana transaction that was not a chain committed under a key. Its repeat, with no majority or after the device's removal, got a bare `no_quorum` or `removed` at every step.

**Cause.** The stream gives a transaction its key only once it has begun, and the warning is added only for one that has a key.

**Fix.** A `BEGIN` that may write, and fails in a keyed request, adds the warning itself. The statements behind it get the same error. This costs nothing.

**Test.** `TestARequestOfManyStepsWaitsOnceForAMajority` now demands the warning.
