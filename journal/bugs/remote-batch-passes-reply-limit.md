# A remote transaction's batch passed the reply's limit

A model found it, testing the clients and connectors (`clients`).

**How it showed.** Twelve chained steps of 15 MB all came back, where a local transaction refuses the tenth.

**Cause.** The limit was checked before the steps, which then ran together.

**Fix.** The call carries an allowance, which is checked at each of the voter's answers.

**Cost.** None.

**Test.** `TestARemoteTransactionsReplyIsBounded`.
