# A listed statement with no SQL was skipped

A model found this, in the part `connectors`.

**How it showed.** With `{}` or `null` for its credit, a debit committed alone. A queued write with no body was `committed`.

**Cause.** Nothing required `sql`, and an empty statement does nothing.

**Fix.** A request, and each statement that it lists, must have some.

**Cost.** None.

**Test.** `TestARequestThatWouldBeMisreadCommitsNothing`.
