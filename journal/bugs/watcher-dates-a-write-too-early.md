# A device that had only watched had a new write rejected as too old

A model found this by reading, in the part `devices`.

**How it showed.** A device with no copy watched a query for longer than keys last. It restarted offline, queued a keyed write, and restarted again. The write was rejected for having waited too long.

**Cause.** A write that is queued offline is dated by the last time of the strand that its device has saved. Only probes and verdicts bring that, and a held read needs neither.

**Fix.** After an answer to a read, a device with no copy asks for a read index if it no longer knows the time. To count on by its uptime, as a replica does, would lose the time for which a browser has slept.

**Cost.** One round of probes an hour, and one after a sleep, from such a device while it reads.

**Test.** `TestAPhoneThatHasOnlyWatchedForLongCanQueueOffline`.
