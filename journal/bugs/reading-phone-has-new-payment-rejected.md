# A phone that only read passed for one that had been away

A model found this, in the part `disk-fixes`. It came with [the dating of queued writes](restarted-fast-phone-pays-twice.md).

**How it showed.** A keyed payment that was queued between two reboots was rejected as too old, seconds after a fresh read.

**Cause.** A device with a copy saved the strand's time only at verdicts.

**Fix.** The outbox saves the strand's time at each voter's answer to a probe, at most once a minute. A phone that only watches sends no probes, and one would wake an idle strand. So each message of its feed moves the saved time on by the uptime, at most every ten minutes.

**Cost.** At most one more small write a minute for each strand that is in use.

**Test.** `TestAPhoneThatOnlyReadsMayQueueAKeyedWriteBetweenReboots` and `TestAPhoneThatOnlyWatchesMayQueueAKeyedWriteBetweenReboots`.
