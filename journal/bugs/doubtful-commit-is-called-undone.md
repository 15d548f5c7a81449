# A stream called a transaction undone that had committed

A model found this, in the part `client-fixes`.

**How it showed.** A script that ended in `COMMIT` got `unknown_outcome`, and committed. A second `COMMIT` was told that an error had undone it. No release had this.

**Cause.** The stream is held in its transaction after any such failure, and had only one wording for that.

**Fix.** It remembers the doubt. `COMMIT` gets that again, and other statements are told that the transaction may have committed.

**Cost.** None.

**Test.** `TestAStreamNeverCallsATransactionInDoubtUndone`.
