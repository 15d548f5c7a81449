# A write whose commit was never heard of said `rejected` beside its restored rows

A model found this, in the part `restore-fixes`.

**How it showed.** A payment committed unheard, the recovery rejected it when it was sent again, and the admin then restored the old history's file.

**Cause.** [The earlier fix](resent-write-rejected-beside-its-rows.md) covered only writes that were known to have committed.

**Fix.** Any write that has no verdict as its device leaves a history is covered too.

**Cost.** Such a write may be `maybe_undone` though it was never sent.

**Test.** `TestAnUnheardWriteThatARecoveryRejectsIsInDoubtOnceItsFileIsRestored`.
