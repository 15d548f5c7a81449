# A recovery key could leave the lost device an admin

A model found this, in the part `fixes`, while testing other fixes. Another had seen the interrupted form, in the part `ops`.

**How it showed.** The only voter's clock was ahead while an admin joined, and was corrected at a restart. That admin's recovery key then removed nothing, without a word.
And after an interrupted `join --recovery-key` the node finished joining by itself, but never removed the lost device.

**Cause.** `removeLost` took a device that joined after the key was made for one that had been invited back, and compared dates. The strand's time could go back, since a batch that held only a redemption didn't store it. The removal was also the caller's work alone.

**Fix.** It compares positions, and such a batch stores the time. The membership records the key before it is redeemed, and the node keeps trying the removal until it has committed, across restarts, with a warning in `status`.
Removing the device in the redemption itself would be simpler, but a voter must first hand over to its replacement, which has no copy yet.

**Cost.** A field in the membership, which earlier releases ignore.

**Tests.** `TestARecoveryKeyRemovesAnAdminThatJoinedWhileTheClockWasAhead`, `TestAnInterruptedJoinWithARecoveryKeyStillRemovesTheLostDevice` and `TestTheStrandsTimeDoesNotFallBelowAJoining`.
