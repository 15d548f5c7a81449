# The shell committed writes in a read-only transaction

A model found it, testing the clients and connectors (`clients`).

**How it showed.** An `INSERT` after `BEGIN TRANSACTION READONLY` committed.

**Cause.** The shell sent a plain `BEGIN`.

**Fix.** It sends the kind that was typed.

**Cost.** None.

**Test.** `TestTheShellsReadOnlyTransactionRefusesWrites`.
