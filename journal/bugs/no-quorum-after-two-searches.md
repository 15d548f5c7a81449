# `no_quorum` came after 8 s or more, and not within 5

Models found it in two runs of `strandlab faults` (`record`).

**How it showed.** A keyed Hrana request got its refusal after 7.6 s, and a phone's transaction after 10.

**Cause.** Each step of one request searched for a majority afresh, for four seconds. After a failed `BEGIN`, each skipped write asked after its key; a pipeline of ten statements took 24 s. A keyed `Update` on a voter failed in a statement, and then asked after its key. That fits the phone's case, whose record was not traced.

**Fix.** A Hrana request, an `Update` and a commit each carry the failure of their last search in their context. A step that follows within a second fails with it, unless a quorum has since been proven. Remembering the failure for the whole device would have refused new callers who could have outwaited an election.

**Cost.** The later writes of such a request are refused even if a majority would have returned while they waited.

**Test.** `TestARequestOfManyStepsWaitsOnceForAMajority` and `TestEveryCallThatNeedsAMajorityWaitsOnceForIt`.
