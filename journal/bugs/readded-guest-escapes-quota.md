# A guest that was removed and added again counted against nobody

A model found this, in the part `ops`.

**How it showed.** A host kept four strands of one creator under `--host-strands-each 1`.

**Cause.** Joining anew erased the old strand, and with it the record of its creator, which had just been made.

**Fix.** Erasing is one operation that carries the creator over to the new membership.

**Cost.** None.

**Test.** `TestAGuestThatIsAddedAgainStillCountsAgainstItsCreator`.
