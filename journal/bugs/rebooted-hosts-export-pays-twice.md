# A queued write counted twice when the old history had leapt past its recovery

One model found this by reading, and another on real nodes, in the part `members`.

**How it showed.** Old storage rebooted after a `recover`, leapt, and committed a queued write. The admin chose the recovery and restored the old history's file. The write then ran again. A recovering laptop with a slow clock did the same.

**Cause.** A move to a recovery took all the old positions to be below the new ones. So the write claimed to follow every restore up to its old position, and the leader passed over the one that had brought it back.

**Fix.** `Move.LastComparable` gives the recovery's first position, at which the outbox caps all that it remembers.

**Cost.** None.

**Test.** `TestAQueuedWriteAfterALeapIsNotPaidTwiceByARestoreOnTheChosenRecovery`.
