# `vouch` did nothing for a voter that was changing its seat

A model found this, in the part `core`.

**How it showed.** One of five voters was dead, and another had rebooted. A second died as the leader added the new seat, and the three that ran could not commit.

**Cause.** Asking for a new seat overwrote all that the device knew of the old one, so it was no longer in doubt.

**Fix.** It keeps that record. If no majority answers, and the old seat still votes with no removal in the log, `vouch` returns to it with its claim and floor, and makes the usual checks.

**Cost.** If the second voter dies later, between the old seat's removal and the new one's promotion, the strand still stops. Only swapping both in one step would cure that.

**Test.** `TestVouchingTakesBackASeatThatWasAboutToBeReplaced`.
