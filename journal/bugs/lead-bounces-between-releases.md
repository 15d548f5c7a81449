# The lead went back and forth between two releases

A model found this, in the part `mixed`.

**How it showed.** One of three voters was upgraded and went down, and then a second was upgraded. The lead moved 42 times in 20 s, and a write of 5 MB never committed.

**Cause.** Each voter counts levels by its own handshakes. The older leader remembered the absent one, found the new level due, and handed over. Its heir had restarted and never heard that one, so it found itself barred, and handed back.

**Fix.** A leader of any release hands over only to a voter that it finds fit to lead. So the heir takes that as word that its level is due, for as long as the voters stay the same.
This lifts only the upper bound on a leader's level, which is there for liveness, and on the same evidence as any census: some voter's last handshakes with a majority. No program below the strand's level can lead by it, and no vote is counted differently.

**Cost.** None.

**Test.** `TestTheLeadSettlesThoughOnlyAnOlderVoterKnowsThatALevelIsDue`.
