# A queued write was rejected for want of memory while a larger host was copying

A model found this, in the part `mark-fixes`. It came with [that rejection](unleadable-write-blocks-outbox.md).

**How it showed.** An admin added a host for its memory. A second before that voted, a phone's large write got `too_large`. So did one whose only follower had been cancelled.

**Cause.** The leader asked only about the voters, and any entry behind the write counted as waiting.

**Fix.** Every device that the roster gives storage counts, and one that has named no memory may have more. A cancellation is no reason to reject anything.

The leader still goes by each voter's last word. For under a second after one has restarted with more memory, it rejects what it would have a second earlier.

**Cost.** Storage that never comes up keeps such a write waiting, as an absent voter does. The outbox reads one more entry for each message of a backlog.

**Tests.** `TestAQueuedWriteWaitsForStorageThatHasYetToVote` and `TestAQueuedWriteIsNotRejectedForOneThatWasCancelled`.
