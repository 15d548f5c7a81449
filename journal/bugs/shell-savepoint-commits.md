# The shell commits what a pasted savepoint undoes

A model found this, in the part `connectors`, while testing other fixes.

**How it showed.** `SAVEPOINT`, `DELETE`, `ROLLBACK TO` and `RELEASE` were pasted on four lines. The first was refused, and the `DELETE` committed.

**Cause.** The shell knew only `BEGIN`, and a refusal doesn't stop the lines behind it. `SELECT nope; BEGIN;` on one line likewise dropped the `BEGIN`.

**Fix.** A `SAVEPOINT` begins a transaction, and its `RELEASE` commits, as in SQLite. The shell asks the code that flattens scripts where a transaction ends. If an error drops the start of one, its other lines are refused.

**Cost.** None.

**Test.** `TestTheShellKeepsATransactionWholeHoweverItBegins`.
