# A slow clock had a keyed payment rejected as soon as it was queued

A model found this, in the part `apps`.

**How it showed.** A phone started with its clock 30 days slow, and queued a keyed payment before it had heard the voters. It was rejected for having outwaited its key.

**Cause.** The device's clock dated the write.

**Fix.** It is [dated by the last time heard](restarted-fast-phone-pays-twice.md). If it is sent in the boot that queued it, it also carries its true wait, from which the leader dates it by its own clock.

**Cost.** The wall clock may lengthen that wait, since a browser's uptime stands still in a sleep. So a write is still rejected if its device has been away for a key's life, and its clock is then set forward by as much between queueing and sending.

**Test.** `TestNoWrongClockShortensAKeyedWritesWait`.
