# A restart made a phone forget that its clock was fast

A model found this, in the part `client-fixes`.

**How it showed.** A phone that was an hour fast paid under a key that lasts an hour, restarted, and queued the repeat offline. It returned after 100 minutes with the right time, and paid again.

**Cause.** With the strand's time unknown, the fast clock dated the write.

**Fix.** The device's own clock no longer shows a wait to be short. The outbox saves the strand's time beside the machine's uptime, which nobody can set. A write that shares a boot with that reading, or with its sending, gets its true wait. Any other is dated by the reading.

The first fix saved how fast the clock was at each keyed write. It missed a clock that goes fast only offline and is put right before the next contact, which leaves no trace. Dating every write by the last time heard would have rejected the new writes of each phone that has been away for a key's life.

**Cost.** A record of 24 bytes, written at most once a minute while the device is in touch. A keyed write that is queued offline between two reboots is rejected if the device has then been away for a key's life, even if it is new. Writes that an earlier release queued, or this one before it first reached the strand, have only the device's clock.

**Test.** `TestNoWrongClockShortensAKeyedWritesWait` and `TestAQueuedRepeatPaysOnceThoughTheClockWasFastOnlyOffline`.
