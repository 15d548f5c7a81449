# A failing script was cut early, and blamed a sound statement

A model found it, testing the clients and connectors (`clients`).

**How it showed.** `executeMultiple()` inserted an order, its line with `last_insert_rowid()`, and a duplicate. It left the order with no line, and hid the `UNIQUE` error.

**Cause.** After the script had failed as a whole, each statement was run again as a transaction of its own, where that function has no answer.

**Fix.** The statements before the failed one commit together, and the first error is returned. A script that is too large for one transaction is still run in steps, unless it uses such a function: then it is `too_large`.

**Cost.** If the failure is no statement's own, or the start fails when it is run again, nothing is kept.

**Test.** `TestAFailedScriptKeepsWhatCameBeforeItsFailure`.
