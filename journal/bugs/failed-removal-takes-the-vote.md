# A removal failed for good, and had taken a voter's storage

A model found this, in the part `ledger`.

**How it showed.** A request's time ran out during the second of its commits. The answer was `overloaded`, and the strand was left with two voters of three.

**Cause.** The step that takes the storage reports a doubt as the cause of its context. In the API that cause has the code `overloaded`, which was taken for the leader's refusal.

**Fix.** A doubt is told from a refusal by whether an answer came, in the one function that an eviction already used.

**Cost.** None.

**Test.** `TestARemovalWhoseTimeRunsOutIsFinalOnlyIfItHasTakenNothing`.
