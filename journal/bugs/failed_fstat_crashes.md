# A failed `fstat` killed the node

A model found this, in the part `core`.

**How it showed.** `fstat` gave EIO while Pebble started a new write-ahead log, and the process ended with "unlock of unlocked mutex".

**Cause.** Pebble panics at any error while it changes logs. The file system beneath it waited out creates, writes and syncs, but not the `Stat` of a reused log, nor the `Close` of the old one.

**Fix.** The `Stat` is now part of the create that is waited out, and Pebble is given its result. A log's `Close` reports no error, since the log has been synced.

**Cost.** Nothing.

**Test.** `TestAFailedStatOrCloseOfALogIsSurvived` in `store`.
