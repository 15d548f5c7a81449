# One of two voters that was moved after a crash never voted again

A model found this, in the part `operator`.

**How it showed.** A host crashed and its folder was moved. With both voters running and nothing lost, the strand needed `recover`.

**Cause.** A crash leaves the same mark as an original that only sleeps, and two processes under one Raft id could each be elected in one term. So the copy refused.

**Fix.** Dropping the suspicion when the mark doesn't move would have let just that happen. The copy instead claims the seat at a second roll call. The other voters save the claim, hear no other disk under that id, and name the claim in their messages, since either process may receive those.

**Cost.** A second roll call for a copy, and about 20 bytes in each message to it while it keeps that seat. Beside a voter of the second release, which ignores claims, the copy still refuses.

**Test.** `TestOneOfTwoVotersCanBeMovedAfterACrashAndShutsItsOriginalOut` and `TestWhenACopyMayStandInForItsOriginal`.
