# A committed write's id turned rejected once its device was another member's

A model found this, in the part `ledger`.

**How it showed.** A removed device queued a repeat of a keyed payment, which showed `committed`. It forgot the strand, and joined as a new member. The same id was then `rejected`, with the advice to make the payment again.

**Cause.** A removed device's verdicts are not stored, so the id's key was looked up again, and under the new member.

**Fix.** A keyed write's id names its member. If that is not the present one, the leader is asked as for a listed entry of a former membership. Older leaders answer that too.

An id from an earlier release, from a browser, or from an unfinished join names no member, and the roster doesn't say whose a device has been. Before the leader rejects one, it looks under every member's key. If the same write has committed there, the answer is `unknown_outcome`.

**Cost.** Ids are longer, and that search takes one lookup for each member.

**Test.** `TestAnIDKeepsItsCommitOnceItsDeviceIsAnotherMembers` and `TestACommittedIDThatNamesNoMemberIsNotRejectedOnceItsDeviceIsAnotherMembers`.
