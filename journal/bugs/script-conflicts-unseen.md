# A script conflicted on what it never showed

A model found it, testing the clients and connectors (`clients`).

**How it showed.** `tx.executeMultiple("INSERT …")` failed with "now gives row id 2, not 1", though its reply holds no id.

**Cause.** The stream took the count and id of every step, also for a script, whose results it throws away.

**Fix.** It takes none for a script.

**Cost.** None.

**Test.** `TestAScriptInATransactionDoesNotConflictOnWhatItNeverShowed`.
