# Queueing was refused as `overloaded`

A model found this, in the part `record`.

**How it showed.** Beside a flood of stale reads on one core, about a quarter of the requests to queue a write were refused, though queueing is the manual's cure for `overloaded`.

**Cause.** They stood in the same line of the API's admission as SQL.

**Fix.** Each strand's requests to queue have a line of their own. It takes turns with the others, is served in order, and is never refused. Letting them skip admission was simpler, but a flood of them would then have starved the sockets on which verdicts arrive.

**Cost.** A flood of queueing waits instead of being refused, within the limit on connections.

**Test.** `TestQueueingWaitsItsTurnAndIsNeverRefused` in `api`.
