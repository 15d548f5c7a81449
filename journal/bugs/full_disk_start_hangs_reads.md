# A voter that started on a full disk hung

A model found this, in the part `core`.

**How it showed.** After a stop in good order and a start with no room, stale reads and `status` had no answer until space was freed. The part `operator` found it too.

**Cause.** A voter's checkpoint is usually ahead of the commit index in its log. Opening wrote the higher index, and waited for room with the strand's lock held.

**Fix.** Opening raises the index in memory only. The log remembers what it last wrote, so that showing a later state still writes the index first.

**Cost.** Nothing.

**Test.** `TestAReplicaWhosePagesAreAheadOfItsCommitIndexOpensWithoutAWrite` in `replica`.
