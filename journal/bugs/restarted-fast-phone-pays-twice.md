# A restart made a phone forget that its clock was fast

A model found this, in the part `client-fixes`.

**How it showed.** A phone that was an hour fast paid under a key that lasts an hour, restarted, and queued the repeat offline. It returned after 100 minutes with the right time, and paid again.

**Cause.** With the strand's time unknown, the fast clock dated the write.

**Fix.** The outbox saves how fast the clock is at each keyed write, and takes that off such a date. Dating by the last time heard would be safe under any clock, but would reject the new writes of every phone that has been away for a key's life.

**Still open.** A clock that goes fast only after the last keyed write that was made online, and is put right before the next contact, leaves no trace. Its repeat looks just like a write that was queued later.

**Cost.** A small record, on devices that are over a minute fast. If one is fast by a key's life and is put right offline, the keyed writes that it then queues are rejected.

**Test.** `TestARestartedOutboxAllowsForAClockThatWasFast`. `TestAQueuedRepeatPaysOnceThoughTheClockWasFastOnlyOffline` is expected to fail.
