# Putting a phone's clock right changed how long its writes had waited

A model found this, in the part `client-fixes`.

**How it showed.** A phone that had just heard the leader queued a keyed write, and its clock was then corrected. If that had been fast, a repeat outlived its key and paid twice. If slow, a new write was rejected as having outwaited it (`corrected-clock-rejects-queued-write`, which no release had).

**Cause.** The wait went by the device's clock even when the strand's time was known.

**Fix.** A write that is dated by the strand's time goes by that alone, as its key does.

**Cost.** If the strand's own time lags by a key's life and then jumps, the writes that were queued meanwhile are rejected.

**Test.** `TestAQueuedWriteThatOutwaitsItsKeyIsNotRunAsNew`.
