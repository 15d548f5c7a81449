# A script that ended on a broken deferred key lost its start

A model found it by reading, and a test repeated it.

**How it showed.** If its last statement or `COMMIT` broke such a key, `executeMultiple()` kept none of the statements before.

**Cause.** That failure comes at the commit, and so named no statement.

**Fix.** It counts as the failure of that statement or `COMMIT`.

**Cost.** None.

**Test.** `TestAFailedScriptKeepsWhatCameBeforeItsFailure`.

**No bug.** The script doesn't keep the part of a statement that ends by `OR FAIL`. A statement outside a transaction is all or nothing here, and its error says that it did not commit.
