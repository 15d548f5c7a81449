# A device that "must join anew" could not

Found by a model that tested the operator's tools (`operator`).

**How it showed.** It had slept since before a recovery key was made, and the strand was recovered with that key. `join`, `leave` and `forget` all refused, and its queued write had no verdict.

**Cause.** A link led to a later history only on a device with no roster.

**Fix.** Opening the link is [the user's consent](../consent.md), on any device. It keeps its identity and its outbox.

**Cost.** None.

**Tests.** `TestAMemberFollowsARecoveryByALinkThatStaysUnused`.
