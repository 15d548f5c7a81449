# `log --follow` ended at an outage while it had a backlog

A model found this, in the part `record`.

**How it showed.** The majority was away for 8 s before the consumer had caught up, and the feed ended with `no_quorum`.

**Cause.** The route sent its backlog with `Strand.Log`, which doesn't retry.

**Fix.** The route uses `Log` only to see that the feed can begin, so that a refusal keeps its HTTP status. Everything that it sends comes from `Strand.Changes`.

**Cost.** The first commit is read twice.

**Test.** `TestAFeedWaitsOutAnOutageInItsBacklog`.
