# A short stall on one device passes for a flood

A model found this, in the part `contention`.

**How it showed.** `TestGuardsThatWaitedDeclineTruly` began to fail in 62 runs of 160: 16 payments of one device got `overloaded`, after 50 to 400 ms of their 5 s.

**Cause.** There were two. The test draws its payments from the virtual time, and a change had made its set-up 2 s longer: an only voter's `Invite` waited a second for any relay that had not told its time, though it had a place there. The new draw then met an old fault, which 3 of 90 draws also show at f3e03c32. A caller with no more than 5 s counts as hasty, so a line of 14 that has grown for 400 ms counts as a flood, and the device refuses all of it.

**Fix.** The change to `Invite` is undone. It came from reading, had no test, and slowed every such invitation. That gives the test its old draw back, **and fixes nothing of the refusals**. One attempt failed: demanding that the line be longer than the window carries in 400 ms left 41 failures in 90, and changed the transcript of a true overload. There was no cost, as nothing of it was kept.

**Test.** `TestAShortStallRefusesNoPaymentThatHasTimeToWait` is expected to fail.
