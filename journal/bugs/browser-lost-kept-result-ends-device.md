# One unreadable record stopped a browser's device

A model found this, in the part `field`.

**How it showed.** The file in which Chromium kept a result of 200 kB was deleted. Every call then gave `internal`, and the outbox was never sent.

**Cause.** One `getAll()` loaded all the records, and it fails whole.

**Fix.** Each record is read by itself. One that gives `NotReadableError` is deleted, in the transaction that fences the last worker out, so that an old kept result can't come back. The outbox already treats a missing entry as damage, and asks the leader for its verdict. A first try deleted the record in the transaction whose read had failed. Chromium then refused the commit with a bare `UnknownError`, so the load starts again.

**Cost.** A start makes one request for each record, where it made one for all.

**Test.** In `web/test/mishaps.test.ts`: "records whose files are lost take nothing else with them".
