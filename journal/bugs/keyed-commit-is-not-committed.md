# A keyed request answered `COMMIT` with success, and committed nothing

A model found this, in the part `clients`.

**How it showed.** Its only write was an `INSERT OR FAIL` that kept two rows before a duplicate. A query after `COMMIT` showed them, and a fresh read did not.

**Cause.** The leader counted a part of a request as having written only if a write succeeded, and so rolled the whole request back.

**Fix.** Inside a transaction, any write that compiled counts, as it does with no key.

**Cost.** A transaction whose writes all failed takes a position.

**Test.** `TestRandomRequestsEndAlikeWithAndWithoutAKey`, whose random requests had always held another write.
