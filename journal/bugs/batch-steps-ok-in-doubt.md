# The steps of a batch in doubt answered ok, with no rows changed

A model found it, testing the clients and connectors (`clients`).

**How it showed.** When a batch's `COMMIT` got `unknown_outcome`, the steps before it had results with a count of 0, though they may have committed.

**Cause.** A client takes a missing result for a skipped step, so every step before a failure was given an empty one.

**Fix.** If the failure is no statement's own, the first statement has that error, and [no other step](batch-failure-kills-app.md) has an outcome. Empty results remain only before a step that failed, where all is known to be undone: clients report the first error's index, so an error there would blame the wrong statement.

**Cost.** `@libsql/client` gives such an error the index 0.

**Test.** `TestWithoutAMajority` in `internal/interfaces/api`, with `no_quorum`, which takes the same path.
