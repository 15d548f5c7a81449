# What followed a `BEGIN` committed alone if the strand could not be opened

A model found this by reading, in the part `clients`.

**How it showed.** Turso's serverless client sent `BEGIN` while its strand could not be opened, as for want of file descriptors. If that had passed by its next statement, which it lines up without waiting, the statement committed alone.

**Cause.** A refused `BEGIN` leaves a held stream, but a stream needed its strand, so this one refusal left none.

**Fix.** The held stream takes its strand from its next request.

**Cost.** None.

**Test.** `TestNothingCommitsBehindABeginWhoseStrandCouldNotBeOpened`.
