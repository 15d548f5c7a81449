# A device's live queries shared one read's limits

A model found this, in the part `stress`.

**How it showed.** Of 250 queries of under 0.1 s on a device with no copy, 238 had no reply in 55 s, ten ended as `too_large`, and a balance stood still. Two results of 36 MB also ended one of their queries.

**Cause.** A round was one transaction, and its failure was blamed on whichever query was running.

**Fix.** Each query runs alone, and a round may be answered in part: see [the design](../live-queries.md).

**Cost.** Three fields in the protocol, and one for a second lane. The limits are still shared while the voter or the device has an older program.

**Test.** `TestLiveQueriesWithNoCopyEachHaveTheLimitOnTime`, `TestLiveQueriesWithNoCopyEachHaveTheLimitOnAResult` and `TestEveryRoundHasTheCheapQueriesAndTheOthersTakeTurns`.
