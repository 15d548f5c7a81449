# A queued write that nobody has the memory to lead holds up the later ones

A model found this by reading, in the part `outbox`.

**How it showed.** Every voter had 310 MB, and a phone queued a write of 72 MB and then a payment. Both waited until somebody cancelled the first, or added memory.

**Cause.** A lack of memory was always a refusal and never a verdict, since another voter may have more. Nothing asked whether one had.

**Fix.** The voters name their memory already. A leader that has the most rejects such a write as `too_large`, if later ones wait behind it. That is a verdict in the log, so it never commits afterwards. A large program travels alone, so its message says that others follow.

It still waits in three cases. Alone it harms nothing, and more memory would let it commit. A voter that has more, or has yet to say, may come back. And one that is sent again after a recovery has been confirmed once, so it is worth the wait for a larger host.

**Cost.** A write that would have committed once memory was added must now be made again.

**Tests.** `TestAQueuedWriteThatNobodyCanLeadHoldsUpNoLaterOne` and `TestAQueuedWriteWaitsForAnAbsentVoterThatCanLeadIt`.
