# Both histories went on after a choice by a recovery key

A model found this, in the part `operator`.

**How it showed.** An admin joined a recovery with her key, and later chose the old history with it. `choose` succeeded, and a voucher was then spent in each history.

**Cause.** The recovered history checks a choice too, and there the key was used up. `choose` ignored whether that history had closed.

**Fix.** The device signs beside the key, and each history accepts either. `choose` succeeds only if the recovered history has closed, or too many of its voters have gone back for it to commit. Otherwise it gives `unknown_outcome`, says what stands, and tries again when it is repeated.

Accepting the used key was rejected: a thief with the old storage and that key could then close a true recovery, and take all its followers back. So was refusing the choice unless both histories would take it, since whoever recovered could then keep the old one frozen for good by removing its admins.

**Cost.** A recovery whose storage is gone for good can't be told from one that is cut off, so choosing against it gives that error too.

**Test.** `TestAKeyThatItsAdminHasJoinedWithClosesTheRecovery` and `TestAChoiceClosesARecoveryWhoseStorageWasAway`.
