# The `libsql` package got no code for a failed `COMMIT`

A model found this, in the part `clients`.

**How it showed.** A conflict and `unknown_outcome` could be told apart only by their prose.

**Cause.** The package drops a step's code, and only the Go driver's messages began with it.

**Fix.** Both clients' messages do.

**Cost.** None.

**Test.** `native.test.js`, and `TestABeginShowsThatARollbackWasLost`.
