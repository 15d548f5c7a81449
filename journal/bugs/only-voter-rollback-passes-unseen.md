# An only voter's rollback passed unseen beside a working relay

A model found this, in the part `voters`.

**How it showed.** A disk that went back by under a second, or a machine that was resumed from its memory, went on without acknowledged commits.

**Cause.** Marks followed commits. And a mark in a run's own name was never doubted.

**Fix.** [Each commit waits for its mark](../receipts.md), which has the cost, and a run knows what it has filed.

**Test.** `TestAnOnlyVoterThatIsRolledBackPastItsLastAnswerIsNoticed`, `TestAMachineThatIsResumedFromItsMemoryFindsItsLaterMark`.
