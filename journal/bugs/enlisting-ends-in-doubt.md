# `hosts add` could fail as `unknown_outcome` while the host changed history

A model found it, as a test that failed in 4 runs of 140.

**How it showed.** Adding a host again after a recovery ended in "no verdict came: the node is closed".

**Cause.** By reading, the host reopened the strand while its redemption was on the way. It asks to be called again after a reopening, but not when that left a doubt.

**Fix.** It does so for a doubt too, since redeeming is safe to repeat.

**Cost.** None.

**Test.** `TestAHostThatAFalseHistoryAdmitsAgainStillGoesBack`, unchanged, then passed 400 runs of 400.
