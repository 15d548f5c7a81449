# After a script with a temporary table failed, the rest of its transaction committed alone

A model found this, in the part `clients`.

**How it showed.** A script failed between its `BEGIN` and `COMMIT`. The application sent the credit, as it may in SQLite, and that committed without the debit.

**Cause.** One condition decided two things: whether a script's start may be kept, and whether a statement is marked as inside a transaction.

**Fix.** The mark no longer depends on it.

**Cost.** None.

**Test.** `TestAScriptThatKeepsAllOrNothingStaysInTheTransactionThatFailed`.
