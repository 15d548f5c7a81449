# A voter that missed the loss of its storage ignored a new grant

A model found this, in the part `voters`.

**How it showed.** It was cut off when its storage was taken away. Two minutes after a new grant it had no seat, and none of 106 payments.

**Cause.** It still ran under its old seat. The voters' summons only had it check its feed, which a voter doesn't run.

**Fix.** The summons also has it probe the voters, whose answer shows that the seat is gone.

**Cost.** One probe for each summons.

**Test.** `TestAVoterThatMissedTheLossOfItsStorageHeedsANewGrant`.
