# Update declined on a row count that it never fetched

A model found it, testing the clients and connectors (`clients`).

**How it showed.** On a device with no copy, `RowsAffected` gave 0 when the network went, and `Update` returned the function's "insufficient funds".

**Cause.** The write was deferred. Asking for its count sent it, and dropped the error. The function's own error then outranked the transaction's.

**Fix.** A count that can't be fetched is -1, and a transaction with a write that was taken to succeed and never ran ends with the error that stopped it.

**Cost.** None.

**Test.** `TestNoDecisionStandsOnACountThatNeverCame`.
