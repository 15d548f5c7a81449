# A host that a false history admitted again never went back

Found by a model that reviewed the changes to recovery (`review-e`).

**How it showed.** A host slept through an admin's removal. That admin recovered in an outage, and ran `hosts remove` and `hosts add`. When the true voters returned, they stayed one short for good. The first `hosts add` also failed as `internal`.

**Cause.** A device that is admitted again starts with a new membership, which had no appeals. And following takes about as long as one attempt to enlist, so the second attempt met the strand that the first was closing.

**Fix.** The appeals stay if the history does. A strand that closes under an attempt makes its caller try again.

**Cost.** Until it has its new copy, such a device goes by the old voters, like any other that has not copied a removal.

**Test.** `TestAHostThatAFalseHistoryAdmitsAgainStillGoesBack`.
