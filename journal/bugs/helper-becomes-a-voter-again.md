# A member who had run a recovery for the admin got storage again

A model found this, in the part `hosts`.

**How it showed.** When one of three hosts left, a member with only `read` became a voter.

**Cause.** A recovery's survivor has storage by default, and so stood in as a creator does.

**Fix.** Only an admin's device stands in.

**Cost.** A creator who is no longer an admin doesn't stand in either.

**Test.** `TestAMemberWhoRecoveredWithTheAdminsKeyDoesNotStandIn`.
