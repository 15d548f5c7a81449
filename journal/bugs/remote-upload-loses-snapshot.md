# A long upload loses its remote transaction's snapshot

A model found this, in the part `connectors`, while testing other fixes.

**How it showed.** A statement took over 10 s to upload, and the transaction ended in `snapshot_expired` with no fault.

**Cause.** The voter counts the session as idle while the statement is still on its way.

**Fix.** While a step is unanswered, the device sends a small one every 2.5 s that only renews the session. An empty program would have needed no new field, but takes the session, so the real step could have found it gone.

**Cost.** A new field of `Step`. A voter of the last release takes such a step for the end of session 0, which doesn't exist, and behaves as it did.

**Test.** `TestALongUploadOrDownloadKeepsItsSnapshot`.
