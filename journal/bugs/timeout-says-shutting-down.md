# A wait that timed out said that the node was shutting down

A model found it, testing the clients and connectors (`clients`).

**How it showed.** The wait for a queued write got `overloaded`, which means that nothing committed, and the write then did.

**Cause.** Any end of the request's context was taken for a shutdown.

**Fix.** That wait gives `unknown_outcome` with the write's id, and a stream of events says that its time ran out.

**Cost.** None.

**Test.** `TestAWaitThatTimesOutLeavesItsWriteOpen` and `TestAWatchedQueryIsRunOrRefused`.
