# A relay that was down at an only voter's start witnessed nothing for a minute after its return

A model found this, in the part `voter-fixes`.

**How it showed.** With the other relay stopped, commits were acknowledged with no mark, though `status` showed the first working. A rollback then passed.

**Cause.** A relay gets no mark until it has been read, and that was tried only once a minute.

**Fix.** A write that waits for its mark has such a relay asked at once, and waits for that too. So the first commit of a strand whose relays are dead may also take 2 s.

**Cost.** Those 2 s.

**Test.** `TestAnOnlyVoterThatIsRolledBackPastItsLastAnswerIsNoticed`, in its cases of a start.
