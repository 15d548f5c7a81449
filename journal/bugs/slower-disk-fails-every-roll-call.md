# A disk with syncs of over 4 s failed every roll call

A model found this, in the part `voters`.

**How it showed.** After a reboot of all three voters, one such disk kept the other two from voting.

**Cause.** Each try staked a new claim, which that disk again saved too late.

**Fix.** A voter stakes no new claim if all have saved one with its present disk and incarnation. A claim ousts by those two alone, so another number would add nothing. A tie between clones is not saved by all, and is still outbid.

**Cost.** None. The first commit beside such a disk still takes over a minute.

**Test.** `TestARollCallUsesAClaimThatADiskWasTooSlowToSaveInTime`.
