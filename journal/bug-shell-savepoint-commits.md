# The shell commits what a pasted savepoint undoes

A model found this, in the part `connectors`, while testing other fixes. It is open.

**How it showed.** `SAVEPOINT`, `DELETE`, `ROLLBACK TO` and `RELEASE` were pasted on four lines. The first was refused, and the `DELETE` committed.

**Cause.** `shell.statement` and `firstTransaction` know only `BEGIN`, and a refusal doesn't stop the lines behind it. `SELECT nope; BEGIN;` on one line likewise drops the `BEGIN`.

**Towards a fix.** Hold the text up to its `RELEASE`, or refuse lines until then.

**Test.** `known-issues/connectors/shell-savepoint-commits.py`, which is expected to fail.
