# A voter that was emptied soon after it had followed a recovery forgot that

A model saw it in the lab's random faults (seed 44004).

**How it showed.** The voter was emptied 14 s after its user's `join`. It came back on the old history, and waited for another.

**Cause.** It went by its own ticket at the relays, which was the old one. Tickets were filed 5 s after a change, and each further change before the relays had been checked doubled that pause.

**Fix.** A move to another history ends the pause. Preferring a voter's ticket to its own was not tried: a former admin keeps the endorsement of a device that once followed it, and could then call that device back.

**Cost.** None. If the disk is lost before any relay has the new ticket, its user's consent goes with it, and the device asks for `join` as one restored from an earlier backup does.

**Test.** `TestAVoterThatIsEmptiedJustAfterItFollowedARecoveryStaysWithIt`.
