# A strand whose only voter was full passed for healthy

A model found this, in the part `backups`.

**How it showed.** Every write gave `disk_full`. `doctor` on the admin's device found no problem, and `recover --lost` was refused.

**Cause.** A full leader still confirms reads, and both took a read for proof that commits work.

**Fix.** Both also ask whether the voters that answered have room. A recovery then goes ahead if the admin says that they are lost.

**Cost.** None.

**Test.** `TestAStrandWhoseOnlyVoterIsFullDoesNotPassForWorking`.
