# A drain waited for ever for a guest whose history was given up

A model found this, in the part `recovery-fixes`.

**How it showed.** One strand remained, and the drain named none.

**Cause.** The guest still counted as the pool's, but a history that was given up commits no move.

**Fix.** It is no longer the pool's. The drain ends and names it, so that the operator can evict it.

**Cost.** None.

**Test.** `TestADrainNamesAGuestWhoseHistoryWasGivenUp`.
