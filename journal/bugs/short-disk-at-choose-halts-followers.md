# A choice on a full disk halted the recovery's followers

A model found this while it tested the operator's tools on short disks.

**How it showed.** The admin chose the old history on the device that had recovered, which had no room to commit. `choose` succeeded, but each follower halted, and was told that the storage might be stolen.

**Cause.** That device went back without having closed its history. `choose` counts a history as ended once its majority has gone back, but a follower waited for the word "closed", which nobody was left to give.

**Fix.** Both use one test. Since no voter has checked the chooser then, the follower does: its own roster must know that device or key for an admin's. A first try also counted a founder that had been restored from before its recovery, and `TestAStrandThatHasGoneOnIsNotAbandonedForADeadRecovery` failed. So a voter now says that it went back.

**Cost.** None.

**Test.** `TestAFollowerComesOverThoughTheRecoveryWasTooFullToClose`.
