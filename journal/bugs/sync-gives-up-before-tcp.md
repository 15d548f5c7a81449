# `SyncOnce` gave up after 4 s whatever time it had

A model found this, in the part `phones`.

**How it showed.** Once UDP had stopped working, six calls of 25 s each gave `no_quorum` after 4 s.

**Cause.** It made one search, and then closed the sockets. The fall back to TCP begins after 5 s.

**Fix.** It searches again until its deadline, or for about 20 s, both before and after it sends the outbox.

**Cost.** A phone that is offline stays awake for that long.

**Test.** `TestSyncOnceSearchesForTheTimeThatItHas`.
