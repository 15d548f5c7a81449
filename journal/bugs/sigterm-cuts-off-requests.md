# On SIGTERM a node dropped slow requests with no answer

A model found this, in the part `pools`.

**How it showed.** A migration of 12 s had its connection closed.

**Cause.** The node waited 5 s, and then closed every connection.

**Fix.** It waits 15 s, and then ends the remaining requests, which answer that it is shutting down, or `unknown_outcome` if they may have committed. That leaves time to hand over within a service manager's 30 s.

**Cost.** A stop may take 13 s longer.

**Test.** `TestARequestThatOutlastsAShutdownIsAnswered`.
