# A large queued write started again at every sync

A model found it, testing phones (`offline`).

**How it showed.** A phone that synced for 3 s at a time never committed a queued write that took 5 s to send, nor the payment behind it, and paid for the same bytes each time.

**Cause.** Queued writes went as one message, which a suspension drops, and the leader kept no part of it. A run of small writes, of up to 512 KiB, had the same fault.

**Fix.** A message of over 32 KiB goes in parts, which the leader's node keeps in memory. Its answer to the probe that starts each spell says how many it has, so resuming costs no round trip, and shows whether it takes parts at all. The last part has a SHA-256 of the whole, so parts of two uploads can't be joined. On waking, a device asks after its queued writes at once, and not after four seconds.

Keeping the half-sent message in the session would not have outlasted the app's process. Parts named by their hashes needed a list too long for a probe. Ending with a `Submit` that only refers to the parts was dropped, since an earlier release would have judged that as an empty write.

**Cost.** A new message, `Upload`, which goes only to a leader that has offered to take it. A node holds up to 96 MiB of parts for up to a day, and one that has stood still for a minute gives way to others. A new leader, or a restarted one, starts the upload again. With no room, writes go whole as before.

**Test.** `TestQueuedWritesThatTakeSeveralSpellsOnlineCommit`, `TestAnUploadGoesOnUnlessItsWritesHaveChanged` and `TestUploadsKeepToTheirRoom`.
