# An eviction over a slow link left the strand with no majority

A model found it, in the operator's tools (`ops`).

**How it showed.** With a round trip of a second, a host that was one of two voters deleted its copy while it still voted, and the strand needed `recover`.

**Cause.** Leaving takes about six round trips, and was given 3 s. The host then erased the strand whatever had come of it.

**Fix.** Leaving gets as long as any pursuit of the voters. With no majority it fails sooner by itself. If the caller's own deadline ends it, nothing is erased. It stays bounded, since a guest must not be able to keep its place by stalling.

**Cost.** An eviction with no majority takes as long as `no_quorum` does, up to 5 s.

**Test.** `TestAnEvictionOverASlowLinkLeavesTheStrandItsMajority`.
