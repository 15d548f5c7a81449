# The serverless client silently lost `PRAGMA foreign_keys = OFF`

A model found this, in the part `clients`.

**How it showed.** The node restarted during a transaction. The application ran it again, and its `REPLACE` cascaded through the ledger.

**Cause.** The setting lived in the stream, and this client starts a new one after any lost reply, and for each `transactionAsync()`.

**Fix.** It is refused a setting that outlasts its call or transaction, as two other clients already were. That refusal also used to end an open transaction unseen, if the call held a statement before its `COMMIT`. It now leaves that waiting for `ROLLBACK`.

**Cost.** Such programs must move the `PRAGMA` into the transaction that needs it.

**Test.** `TestTheServerlessClientKeepsNoSettingForALaterCall` and `serverless.test.js`.
