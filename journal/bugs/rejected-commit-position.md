# A rejected COMMIT named the wrong position

A model found it, testing the clients and connectors (`clients`).

**How it showed.** `Strandline-Position` was the snapshot's, on which the transaction was sound.

**Cause.** The leader's position was used only after a success.

**Fix.** It is used whenever there is one.

**Cost.** None.

**Test.** `TestARejectedCommitNamesTheStateThatRejectedIt`.
