# A failed `batch()` ended the Node.js process

A model found it, testing the clients and connectors (`clients`).

**How it showed.** A program that caught the error of `batch()` still exited, with an unhandled rejection, after `no_quorum` or any other failure that is no statement's own.

**Cause.** [An earlier fix](batch-steps-ok-in-doubt.md) gave the error to every step. `@libsql/client` awaits only the first.

**Fix.** The first statement has the error, and the later steps are skipped. So none claims to have changed no rows.

**Cost.** A client that reads only the outcome of `COMMIT` finds it skipped, and must look at the first error, as for a failed statement.

**Test.** `TestWithoutAMajority` in `internal/interfaces/api`.
