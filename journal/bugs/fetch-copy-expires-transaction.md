# `copy fetch` failed a transaction's first statement

A model found this, in the part `record`.

**How it showed.** A device with no copy began a transaction, and was told to fetch a copy before the first statement had its answer. That statement got `snapshot_expired`, though nothing had been shown.

**Cause.** A voter's snapshot may be ahead of the new copy, so the transaction may not use it. It was ended in every case.

**Fix.** One that has run nothing begins again on the copy. My first try kept it on the voter and waited for the copy to catch up, but two tests rightly want the copy to answer. It still ends if the copy doesn't arrive in time.

**Cost.** Nothing.

**Test.** `TestATransactionOpensNoSnapshotOnAVoterOnceACopyIsBegun` in the root package, which expected the error, now expects an answer from the copy and a commit.
