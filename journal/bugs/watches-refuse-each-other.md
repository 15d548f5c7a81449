# Live queries ended each other on 32-bit phones

A model found it, testing the clients (`clients`).

**How it showed.** With 24 live queries on one table, one commit ended 11 for good with `overloaded`.

**Cause.** A commit woke all at once, and each opened a transaction, of which such a phone has 12. `Watch` took every error for its end.

**Fix.** Live queries take turns at a third of a node's transactions, which leaves the rest to the application. One that has answered tries again after `overloaded` or `catching_up`. A first run still returns those, so that a caller is never left with nothing.

**Cost.** On a 32-bit phone a live query may wait behind four slow ones.

**Tests.** `TestALiveQueryOutlastsANodeWithNoTransactionToSpare` and `TestBackgroundWorkLeavesMostOfThePool`. The second tests new code, so only the tester's 32-bit program showed that part failing.
