# A copy stood still for as long as its process had been frozen

A model found it, testing the clients and connectors.

**How it showed.** Phones were frozen for 40 s in the middle of their first copy. Afterwards some fetched nothing for another 40 s.

**Cause.** A donor may be silent for about as long as its last reply took. One that was handled just after the thaw had taken the whole freeze, and the other requests were never answered.

**Fix.** That allowance is 8 s at most, which is all that a first reply ever gets. The same phones were then ready within 10 s.

**Cost.** A link that slows until its replies are over 9 s apart starts a new attempt, which keeps the pages so far.

**Test.** `TestAReplyThatWaitedOutAFreezeDoesNotExcuseAsLongASilence`.
