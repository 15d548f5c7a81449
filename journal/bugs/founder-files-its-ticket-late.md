# A founder that was emptied just after it got fellow voters didn't find its strand

A model found this, in the part `voters`.

**How it showed.** Its folder was emptied 3 s after `create` with hosts. It listed no strand for as long as that stayed idle.

**Cause.** An only voter files no ticket, and the change that made it one of several waited 5 s, like any other.

**Fix.** That change files at once, for one more record at the relays.

**Cost.** That one record.

**Test.** `TestAFounderFilesItsTicketAsSoonAsItHasAFellowVoter`.
