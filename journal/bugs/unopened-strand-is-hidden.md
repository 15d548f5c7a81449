# A strand that couldn't be opened was left out in silence

A model found this, in the operator's tools.

**How it showed.** A strand's file belonged to root. `doctor` said that the node was in no strand and exited with 0, `status` listed nothing, and `SyncOnce` succeeded with a write unsent.

**Cause.** Whatever went through all the strands saw only those that opened.

**Fix.** Such a strand is a problem to `doctor`, a warning in the node's `status`, and an error from `SyncOnce` and from the eviction of its creator. `guests` [lists it too](unopened-guest-stays.md).

**Cost.** The node's status has a new field, `warnings`.

**Test.** `TestAStrandThatCannotBeOpenedIsNotPassedOver`.
