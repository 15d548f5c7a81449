# A removed device said for good that it lacked a commit that it held

A model found it, testing the core. [An earlier fix](removed-repeat-not-own.md) had spread it to devices that know of their removal.

**How it showed.** The device repeated a keyed write that its replica had. Every later stale read said `lacks_own_writes`.

**Cause.** A device knows its own commits by the log index of their verdicts. A repeat's verdict comes later than its commit, and a removed device's replica never gets there.

**Fix.** If a key's commit is at a position that the replica has, the replica's index stands for it. This costs nothing.

**What is left.** The label still errs on the safe side if the leader is of an earlier release and the device has not heard of its removal, or if a write is sent again under its own id after the removal.
Going by position for every verdict would cure that, but could drop a true label on a replica of an abandoned history.

**Test.** `TestARemovedDeviceDoesNotSayThatItLacksARepeatedCommitThatItHolds`.
