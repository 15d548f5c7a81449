# One fast voter ended a link while another was away

A model found it, testing the fixes to the operator's tools. [An earlier fix](founders-old-lead-prolongs-links.md) caused it, and no release has it.

**How it showed.** A founder's clock stayed two hours fast. The lead changed while one of the two right voters was away, and a fresh link for an hour was refused as expired.

**Cause.** The new leader took the earlier of the strand's time and the latest clock for a lower bound on the time. Both carried the fast clock's lead.

**Fix.** It goes by the earliest time that the voters' clocks allow.

**Cost.** If the two clocks left are a right and a slow one, this rule ends a link late, and the others decide as they did before it.

**Test.** `TestALinkLastsItsLifetimeOverARestartThoughOneClockWasWrong`, in the case of two voters left.
