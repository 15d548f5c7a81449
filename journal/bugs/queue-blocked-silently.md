# Nothing said why a queue was blocked

A model found this, in testing [the leader's limit on memory](large-write-kills-voter.md), which caused it.

**How it showed.** With `GOMEMLIMIT=256MiB` on every voter, a queued update of 80 MB was refused again and again, and the device's later queued writes waited behind it. Only the leader's log said so.

**Cause.** A refusal is no verdict, so the outbox tried again, and kept the reason to itself.

**Fix.** From the third failure in a row, `status` and `doctor` on that device warn of a refusal as `overloaded` or `disk_full`, with its reason.

**Cost.** None. The queue still waits until the write is cancelled or expires, or a voter gets more memory. The refusal is what keeps the leader from being killed.

**Test.** `TestTheStatusSaysWhyAQueuedWriteIsRefused`.

**Why the wait stays.** The write could be rejected, but the limit is one machine's and a restart can lift it, and no passing failure may be a verdict. Later writes could go ahead, but they must commit in order.
So the only fix is a leader that needn't hold a write's pages in memory. That has not been tried.
