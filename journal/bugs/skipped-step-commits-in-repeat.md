# A repeat made the payment that its first attempt had skipped

A model found it, testing the clients and connectors.

**How it showed.** A keyed batch wrote a note, failed a guard and skipped a payment. Its repeat passed the guard, and paid.

**Cause.** Skipped places are recorded by the next transaction, and none followed.

**Fix.** If a request has committed something and skips its last writes, it sends a rejection in their place, where it used to send a question.
A second model found the same before a script, which spans only its own places, and before a transaction that only reads. So it also sends one if a script comes later, or if it has committed something and a `BEGIN` comes next.

That makes it matter more which skips are decided. A chain's steps were left undecided only if the first had a passing failure, and now are if any has.

**Cost.** Such a request stores two more rows. It takes no more round trips.

**Test.** `TestARepeatDoesNotRunWhatItsFirstAttemptSkippedLast`, `TestARepeatDoesNotRunWhatWasSkippedBeforeAScriptOrATransaction` and `TestAPassingFailureAtAnyStepLeavesItsWholeChainUndecided`.

## In a transaction that rolled back

The same happened to a write that was skipped inside or just before a transaction that then rolled back, since that [leaves its key free](../one-key-one-outcome.md).

**Fix.** The request remembers such a transaction's places. Before it next tries to commit, or at once if it already has, it sends a rejection for them, under the number that the transaction had. So no later number shifts for an older leader.
Having the next commit span them would have cost nothing, but a repeat that declined again would then have been told that its transaction had committed.
A repeat that declines again meets that rejection, so a part's rollback or failed guard now ignores any rejection in its places. Nothing committed there, which is all that it asks.

A rollback after a passing failure is no decision, and leaves its places free. So does a transaction that is abandoned. A request that only declines leaves the whole key free, as a Go transaction does: it has no outcome, and the payer can try again after a top-up.

**Cost.** Such a request takes one more round trip and two more rows for each transaction that declined. A device of an earlier release that repeats it gets `invalid` for its `ROLLBACK`.

**Tests.** `TestARepeatDoesNotRunWhatATransactionSkippedAndRolledBack`, `TestADeclineStandsIfALaterRequestCommitsUnderItsKey`, `TestARequestThatOnlyDeclinesLeavesItsKeyFree` and `TestWhatATransactionSkippedAfterAConflictRunsInARepeat`.
Two tests of withdrawal used a rollback to leave places free, and now abandon the transaction.
