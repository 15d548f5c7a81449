# A phone that only read passed for one that had been away

A model found this, in the part `disk-fixes`. It came with [the dating of queued writes](restarted-fast-phone-pays-twice.md).

**How it showed.** A keyed payment that was queued between two reboots was rejected as too old, seconds after a fresh read.

**Cause.** A device with a copy saved the strand's time only at verdicts.

**Still open.** Saving it after each read was tried, and changed nothing. A read's probe seems not to bring the leader's time, which is the thing to try next.

**Test.** `TestAPhoneThatOnlyReadsMayQueueAKeyedWriteBetweenReboots` is expected to fail.
