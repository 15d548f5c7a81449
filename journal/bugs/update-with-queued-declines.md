# Update with WithQueued declined on a stale snapshot

A model found it, testing the clients and connectors (`clients`).

**How it showed.** Offline it gave "insufficient funds" with 100 in the account, and online it could not write.

**Cause.** `Update` cleared every read option but that one.

**Fix.** It clears that too.

**Cost.** None.

**Test.** `TestUpdateIgnoresWithQueuedAndScansNullableTimes`.
