# A browser's `queue` failed for certain, and the write then committed

A model found this, in the part `field`.

**How it showed.** Chromium's sync of its IndexedDB log failed. `queue` gave `disk_full` or `internal`, and the write was sent at the next visit.

**Cause.** The package took an aborted transaction to have changed nothing. Its record is in the log by then.

**Fix.** After any failed batch, the device puts the keys back as its mirror has them. If that is durable, the failure is certain. Otherwise it is `unknown_outcome`, and the next batch puts them back first, so that the database and the mirror never part.

The error's name can't tell the two cases apart: a sync that finds no room is also a `QuotaExceededError`. Calling every failure unknown was simpler, but a site that is over its quota would then never be told `disk_full`. Chromium lets a transaction that only deletes pass the quota, so the reversal looks for its fence and doesn't add one.

**Cost.** One more transaction after a failure. A worker that freezes during it holds up the next worker's start.

**Test.** In `web/test/answers.test.ts`, the two "a write whose sync fails".
