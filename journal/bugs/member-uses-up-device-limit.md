# A member with `devices` could close a strand for ever

A model found this, in the part `ops`.

**How it showed.** It added and removed devices until there had been 10,000. No member, host or replacement could join again.

**Cause.** There was one pool for all, and nothing leaves it.

**Fix.** Removed devices that a non-admin brought in don't count against an admin's link.

**Cost.** The roster can hold more than 10,000 rows. After such an abuse only admins can invite.

**Test.** `TestAMemberCannotUseUpTheAdminsDevices`.
