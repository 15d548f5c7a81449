# With no copy and no majority, `members` gave `invalid`

A model noted this as a lead.

**How it showed.** During an outage, the commands that list members, invitations and settings told a device to fetch a copy, and said nothing of the outage.

**Cause.** They fall back on a stale read, and gave its error.

**Fix.** If the device keeps no copy, they give the fresh read's error. It costs nothing.

**Test.** `TestAListWithNoCopyToFallBackOnGivesTheOutage`.
