# Refusing one creator made a host delete every copy that it had kept

A model found this, in the part `pools`.

**How it showed.** A creator asked for a second strand under `--host-strands-each 1`. The almost empty host deleted its kept copy of another creator's strand.

**Cause.** Any refusal deleted all dismissed strands before it tried again. So did a creator's growing into the part of its share that its own kept copy took.

**Fix.** The quota first works out whether deleting would help, and tries the creator's own copies before anyone's. A request that would be refused anyway deletes nothing. Growth deletes another creator's copy only if the host itself is short.

**Cost.** None.

**Test.** `TestAKeptCopyIsNotDeletedForAnotherCreatorsLimit`.
