# A live query went silent at `FetchCopy`

A model found this, in the part `phones`.

**How it showed.** On a metered network the copy paused, and the listener kept the old balance.

**Cause.** The query left the voters at once, since the copy might turn out older than their next answer, and then waited for the copy without limit.

**Fix.** It stays with the voters until there is a copy. Before it shows an answer it marks the copy unverified, on disk. Only a read index that was asked for after the last such answer verifies it again, so no read goes back, even across a crash. A query that begins during a first copy does the same after a second or two.

**Cost.** Such a copy needs one more answer from a majority before it can be read.

**Test.** `TestLiveQueriesGoOnWhileAFetchedCopyIsPausedAndItIsNoOlder` and `TestACopyIsNotReadUntilItHasWhatALiveQueryShowed`.
