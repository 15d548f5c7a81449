# One remote read of a photo cost every remote transaction its snapshot

A model found it, testing the clients and connectors (`clients`).

**How it showed.** After any member read 8 MB remotely, 50 of 50 transactions of another failed as `snapshot_expired`.

**Cause.** A voter closed any session that held over 8 MiB. A connection's memory never shrinks, and the pool kept those of up to 10 MiB and handed out the latest first.

**Fix.** No session has a limit of its own. Sessions share the same total as before, and the largest goes first. Counting only what a session had added would still have failed a transaction that itself handles a photo.

**Cost.** One device's sessions may hold 256 MiB on a voter, where they held 128.

**Test.** `TestALargeValueCostsNoSessionItsSnapshot`.
