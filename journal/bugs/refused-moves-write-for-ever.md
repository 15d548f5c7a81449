# A move that was refused committed twice at every try

A model found this, in the part `pools`.

**How it showed.** Idle strands made 18 commits a minute, once an emptier host had reached its limit for their creator.

**Cause.** A move committed its invitation before it asked any host, and then revoked it.

**Fix.** It first asks whether the host would take the strand, which reserves and deletes nothing. Remembering refusals was dropped, since nothing says when one has ceased to hold.

**Cost.** A round trip more in each move. A host with an older program can't answer, and is invited as before.

**Test.** `TestARepairAsksEveryHostAndCommitsNothingWhileAllRefuse`.
