# A voter restored from before its removal and return stayed removed

A model found this, in the part `ops`.

**How it showed.** A host was backed up, removed, added again and restored. It said `removed` while the strand counted it as one of three voters.

**Cause.** It met its old removal in the log. Had it not, the leader would have refused its request for a seat, as coming from its earlier membership.

**Fix.** A disk that has not caught up believes a removal only from the voters. A storage device may change the roster from such a copy, since no such change is ever queued, and a host takes on its present membership.

**Cost.** None. Still open: any other device from such a backup is `removed` at its first write, which keeps old queued writes from committing as a new member's, and a backup made after `forget` doesn't take the strand back. Both need a new link.

**Test.** `TestAHostRestoredFromBeforeItWasRemovedAndAddedAgainVotes`.
