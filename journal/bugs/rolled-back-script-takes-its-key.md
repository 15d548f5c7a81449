# A script that rolled back took its key as a commit

A model found this, in the part `apps`.

**How it showed.** After `BEGIN; pay; ROLLBACK` under a key, the true payment was refused, and `withdraw` gave a position. In the outbox, the same script ended as `committed`.

**Cause.** A script is flattened into savepoints, and commits like any other program. Only the command line's wording knew of the rollback.

**Fix.** `Batch` sends a script that keeps nothing without its key, and `Queue` refuses it. Every interface but Hrana, which was right, goes through those two.

**Cost.** Such a script can no longer be queued.

**Test.** `TestAScriptThatRollsEverythingBackIsNoCommitUnderItsKey`.
