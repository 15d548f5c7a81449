# With an older Kysely, statements outlived their transaction

A model found this, in the part `embed`.

**How it showed.** With Kysely 0.28.17, a commit that had failed with `conflict` succeeded when it was repeated, though nothing was written. A statement that came after that failure, or after a rollback, committed alone.

**Cause.** The adapter forgot a transaction as it began to end it. Later versions of Kysely guard against both, and the tests had one of those.

**Fix.** A transaction whose commit has failed stays on its connection until it is rolled back. After a rollback, a driver can't tell a straggler from the next statement of `db.connection()`, so only Kysely can refuse it. The package now asks for a version that does.

**Cost.** An application must have Kysely 0.28.21, or 0.29.10 or later. One that installs an older version against its package manager's word still has the straggler commit.

**Test.** In `web/test/sql.test.ts`: "lets nothing succeed in a Kysely transaction…" and "runs no statement that comes after…".
