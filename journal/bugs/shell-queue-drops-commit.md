# The shell's .queue dropped a transaction that ended in COMMIT

A model found it, testing the clients and connectors (`clients`).

**How it showed.** With another statement after `COMMIT;` on its line, the shell went on gathering, and a later `ROLLBACK` threw all of it away.

**Cause.** It looked only at the first and the last statement of what it had gathered.

**Fix.** The text is cut at each `COMMIT` or `ROLLBACK`, and each transaction is queued or dropped by itself. The shell also sent `BEGIN TRANSACTION READONLY` as a plain `BEGIN`, which let it write, and now sends it as it is.

**Cost.** None.

**Test.** `TestTheShellQueuesEachTransactionThatEndsInCommit` and `TestTheShellsReadOnlyTransactionRefusesWrites`.
