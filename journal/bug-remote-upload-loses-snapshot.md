# A long upload loses its remote transaction's snapshot

A model found this, in the part `connectors`, while testing other fixes. It is open.

**How it showed.** A statement took over 10 s to upload, and the transaction ended in `snapshot_expired` with no fault.

**Cause.** The voter counts the session as idle while the statement is still on its way.

**Towards a fix.** Have the device keep the session alive while it sends.

**Test.** `known-issues/connectors/remote-upload-loses-snapshot.py`, which is expected to fail.
