# A repeat made the payment that its first attempt had skipped

A model found it, testing the clients and connectors.

**How it showed.** A keyed batch wrote a note, failed a guard and skipped a payment. Its repeat passed the guard, and paid.

**Cause.** Skipped places are recorded by the next transaction, and none followed.

**Fix.** If a request has committed something and skips its last writes, it sends a rejection in their place, where it used to send a question.
A second model found the same before a script, which spans only its own places, and before a transaction that only reads. So it also sends one if a script comes later, or if it has committed something and a `BEGIN` comes next.

That makes it matter more which skips are decided. A chain's steps were left undecided only if the first had a passing failure, and now are if any has.

**Cost.** Such a request stores two more rows. It takes no more round trips.

**Test.** `TestARepeatDoesNotRunWhatItsFirstAttemptSkippedLast`, `TestARepeatDoesNotRunWhatWasSkippedBeforeAScriptOrATransaction` and `TestAPassingFailureAtAnyStepLeavesItsWholeChainUndecided`.

**Still open.** `TestARepeatDoesNotRunWhatATransactionSkippedAndRolledBack` is expected to fail, and a request that commits nothing behaves alike. No fix was written for these: they are declines, which [leave a key free](one-key-one-outcome.md) so that a payer can try again after a top-up or a timeout.
