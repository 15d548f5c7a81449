# A committed write's id turned rejected once its device was another member's

A model found this, in the part `ledger`.

**How it showed.** A removed device queued a repeat of a keyed payment, which showed `committed`. It forgot the strand, and joined as a new member. The same id was then `rejected`, with the advice to make the payment again.

**Cause.** A removed device's verdicts are not stored, so the id's key was looked up again, and under the new member.

**Fix.** A keyed write's id names its member. If that is not the present one, the leader is asked as for a listed entry of a former membership. Older leaders answer that too.

**Cost.** Such ids are longer. Those from earlier releases, from a browser, or given out before a join has finished name no member, and are looked up as before.

**Test.** `TestAnIDKeepsItsCommitOnceItsDeviceIsAnotherMembers`. `TestAnIDThatNamesNoMemberKeepsItsCommitOnceItsDeviceIsAnotherMembers` is expected to fail.
