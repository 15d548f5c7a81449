# A crash hid a commit that a withdrawal had told of

A model found it, testing the core.

**How it showed.** `withdraw` gave the position of a commit that the replica lacked. Stale reads said so until the device was killed, and not afterwards.

**Cause.** A withdrawal noted the commit only in memory.

**Fix.** It waits for the disk as a write does. If the disk hangs it is answered all the same, since it is the way out of the doubts that such a disk causes.

**Cost.** Up to two syncs for a withdrawal that finds a commit. Under a leader of an earlier release, which doesn't mark such a verdict, it is as before.

**Test.** `TestACrashDoesNotHideACommitThatAWithdrawalToldOf`.
