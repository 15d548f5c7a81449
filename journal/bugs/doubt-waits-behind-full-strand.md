# A write in doubt waited behind one that needed room

Found by a model, in the part `offline`.

**How it showed.** A strand was at its quota, so a queued write waited. A direct write in doubt stayed `queued` behind it, though reads showed it.

**Cause.** Doubts shared the line of queued writes.

**Fix.** They have a line of their own, and each round of sending serves both.

**Cost.** None.

**Tests.** `TestADoubtDoesNotWaitBehindAQueuedWrite`.
