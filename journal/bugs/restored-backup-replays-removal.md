# A voter restored from before its removal and return stayed removed

A model found this, in the part `ops`.

**How it showed.** A host was backed up, removed, added again and restored. It said `removed` while the strand counted it as one of three voters.

**Cause.** It met its old removal in the log. Had it not, the leader would have refused its request for a seat, as coming from its earlier membership.

**Fix.** A disk that has not caught up believes a removal only from the voters. A storage device may change the roster from such a copy, since no such change is ever queued, and a host takes on its present membership.

Any other device from such a backup was `removed` at its first write, and if it had storage it stopped voting while the strand counted on it. It now takes on its present membership too, once it has caught up.
Its queued writes may have been rejected in between, so they are first marked as a former member's, and don't run.

A backup from between `forget` and the new `join` never took the strand back. The mark of a forgotten strand now says which membership ended, and the device's own ticket for a later one overrides it. Another device's ticket doesn't, since a former fellow could make one.

**Cost.** A write that such a device makes before it has caught up is refused as `removed`. One that has no `--relay` files no tickets, so after a `forget` it still needs a link, which stays unused.

**Tests.** `TestAHostRestoredFromBeforeItWasRemovedAndAddedAgainVotes`, `TestADeviceRestoredFromBeforeItWasRemovedAndAddedAgainWrites` and `TestABackupFromBetweenForgettingAndJoiningAgainTakesTheStrandBack`.
