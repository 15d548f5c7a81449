# A refused `recover` hid whose copy the next one went on from

A model found this, in the part `recovery-fixes`.

**How it showed.** A try with a revoked key adopted the copy of a member without storage. The repeat with the right key didn't warn that this member could have altered it.

**Cause.** The donor's name lasted for one call, and the copy for longer. [Checking a key later](valid-key-refused-on-older-copy.md) had made such failures common.

**Fix.** The name is saved before the copy begins, and kept until a recovery succeeds.

**Cost.** A copy that fails half way still leaves the warning.

**Test.** `TestARecoveryNamesTheMemberWhoseCopyARefusedOneAdopted`.
