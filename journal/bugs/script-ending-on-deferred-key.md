# A script that ended on a broken deferred key lost its start

A model found it by reading, and a test repeated it.

**How it showed.** If its last statement or `COMMIT` broke such a key, `executeMultiple()` kept none of the statements before.

**Cause.** That failure comes at the commit, and so named no statement.

**Fix.** It counts as the failure of that statement or `COMMIT`. Queries that follow the last write are passed over, since they can't have broken the key.

**Cost.** None.

**Test.** `TestAFailedScriptKeepsWhatCameBeforeItsFailure`.

**It came back** in a script that wrote again after breaking the key. Its keys are checked only at its end, so nothing named the statement. A trial run that checks after each, and always fails, now finds it: `TestAScriptThatWritesOnAfterBreakingADeferredKeyKeepsItsStart`.
That costs the leader a second run of such a script. If the trial's outcome is unknown, the outbox later lists it as rejected.

**Still open** under an `Idempotency-Key`: `TestAKeyedScriptThatWritesOnAfterBreakingADeferredKeyKeepsItsStart`. A repeat's trial could find another statement, and commit a start that the first attempt did not.
Checking after each statement in the script's own run would change its program, and so its key, and refuse migrations that mend their keys later.

**No bug.** The script doesn't keep the part of a statement that ends by `OR FAIL`. A statement outside a transaction is all or nothing here, and its error says that it did not commit.

**Closed since,** by making [a request one program](../one-request-one-program.md), which lists the tests.
