# A batch that could not be cut gave later writes its old time

A model found this by reading the code of keys and the outbox.

**How it showed.** It was not seen on a running strand. A write could have committed past its expiry.

**Cause.** With 125 MB or 256 batches in flight, the open batch waited for one to land, and went on taking writes.

**Fix.** A batch takes no write once it is a second old.

**Cost.** Those writes wait in the queue, and no longer in the batch.

**Test.** `TestABatchThatCannotBeCutLendsItsOldTimeToNoLaterWrite`.
