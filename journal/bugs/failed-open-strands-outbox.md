# A strand that failed to open kept its queued writes

A model found it, testing the operator's tools (`operator`).

**How it showed.** The pages couldn't be opened for a node's first 3 s. A queued write was then not sent until a command named the strand.

**Cause.** Only a call or a peer's message tried again.

**Fix.** The node does so itself, in the end once a minute.

**Cost.** A line in the log for each try.

**Test.** `TestAStrandThatFailedToOpenSendsItsOutboxUnasked`.
