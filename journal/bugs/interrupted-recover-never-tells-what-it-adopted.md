# An interrupted `recover` never said what it had adopted

A model found this while it tested the operator's tools on slow disks.

**How it showed.** Ctrl-C came as the recovery ended. It stood, a repeat said only that none was needed, and the adopted position was nowhere to be read.

**Cause.** Only the call's result had it.

**Fix.** The node logs the result, and a repeat on that device gives the position. A member's copy is now [named before it is taken](members-copy-adopted-unasked.md).

**Cost.** None.

**Test.** `TestARepeatedRecoverySaysWhereTheFirstWentOnFrom`.
