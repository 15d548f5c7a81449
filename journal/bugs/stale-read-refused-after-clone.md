# A clone's original refused stale reads

A model found this, in the part `record`.

**How it showed.** A paused voter woke after its clone had run, and refused a few stale reads as "restored or copied".

**Cause.** The leader counted on entries that the clone had acknowledged, which the original took for proof that its own disk had gone back. Also, the new id was visible before its reason.

**Fix.** The id and its reason change together. A voter that has kept up with the leader in this run, or knows of a copy, loses its seat to such a heartbeat but not its reads. That exposed a second mistake: only an unverified device called the roll, so this one would have dropped its seat with no majority to give it another. It now keeps the seat until it has seen one.

**Cost.** Nothing. A voter that has applied no entry since its start, and has no word of the clone, still can't tell, and refuses until it has caught up.

**Test.** `TestAVoterGivesWayToOneCloneAfterAnother`.
