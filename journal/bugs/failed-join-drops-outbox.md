# A failed join dropped queued writes

A model found this, in the part `offline`.

**How it showed.** A write was queued while a join was unfinished, and the link then expired. The write got no verdict, and trying the link again hid it with the strand.

**Cause.** A device that had never joined sent nothing, and a failed join dropped the strand whatever its outbox held.

**Fix.** The strand stays, as removed, if its outbox has anything. The writes go as cancellations, and the leader's word that it has never known the device is their rejection. Rejecting them locally was simpler, but false for a backup of a device that did join and send them.

**Cost.** Their verdict needs a majority, as any other does.

**Test.** `TestWritesQueuedDuringAJoinThatFailsGetAVerdictWhichStays`.
