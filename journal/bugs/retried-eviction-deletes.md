# An automatic retry confirmed an eviction

A model found it, in the operator's tools.

**How it showed.** An eviction that would end a majority was refused with 503 `overloaded`. An HTTP client that repeated the request, as that code invites, deleted the strand. So did an eviction months later, with no warning.

**Cause.** [The earlier fix](evict-with-one-host-down.md) took the bar that the first refusal left for the operator's consent.

**Fix.** Consent is now part of the request: `--force`, `?force=true` or `Force()`. The refusal is `forbidden`, which clients don't retry, and bars no strand. A guest still can't keep its place by stalling.

**Cost.** A script that must always evict adds the flag.

**Test.** `TestAnEvictionThatWouldEndAMajorityTakesForce`, which replaces the test that demanded a deletion on the second call. The lab's `evict` fault forces the eviction once it has been refused.
