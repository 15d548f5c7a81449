# The shell's `.read` committed inside a transaction

A model found this, in the part `apps`.

**How it showed.** After `SELECT typo; BEGIN;` the prompt showed a transaction, yet `.read` committed its file.

**Cause.** The prompt counted a transaction whose start had been dropped, and the dot commands didn't.

**Fix.** Both ask one function.

**Cost.** None.

**Test.** `TestTheShellReadsNoFileInATransactionThatItDoesNotRun`.
