# A removed member's queued writes committed as the next member

Found by a model, in the part `rules`.

**How it showed.** A phone with a backlog was removed, and at once joined as someone else. Most of the backlog committed in the new member's name.

**Cause.** The outbox outlives a membership, and every message named the present one.

**Fix.** Before another membership begins, all that the outbox holds is marked as the former's. Those entries go only as cancellations, which the leader denies unless they had committed, by id or under the former member's key.

Marking each write as it is queued would have missed those of earlier releases. The first version of the fix resent for ever: a write that had committed only under its key has no verdict in its session, and the next one named it as its predecessor.

**Cost.** A new field in an entry. Joining again rewrites the outbox once.

**Tests.** `TestQueuedWritesDoNotPassToTheDevicesNextMember`.
