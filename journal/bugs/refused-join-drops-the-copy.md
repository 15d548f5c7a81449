# A refused join dropped the device's copy

A model found this, in the part `ledger`.

**How it showed.** `join --recovery-key --no-copy` on a member failed with `invalid`, and had deleted its copy.

**Cause.** The drop came before the check of the key. The device was renamed even after it.

**Fix.** Neither happens unless the key has been used here.

**Cost.** None.

**Test.** `TestARefusedJoinChangesNothing`.
