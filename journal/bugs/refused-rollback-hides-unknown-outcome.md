# A transaction that committed was reported as "overloaded; nothing was run"

A model found this, in the part `clients`.

**How it showed.** On a swamped node, `COMMIT` got `unknown_outcome`. The `libsql` package then sent `ROLLBACK`, and threw that one's error.

**Cause.** With no transaction left, the `ROLLBACK` was a new request, and was refused like any other.

**Fix.** A request that is only a `ROLLBACK` passes admission, and its own timeout. It runs nothing.

**Cost.** A flood of those is answered through package http, at half the cost of a payment each.

**Test.** `TestTheRollbackAfterAFailedCommitIsNotRefusedForLoad`.
