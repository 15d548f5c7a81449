# A read inside a batch that writes left the kept results older

A model found this, in the part `browser`.

**How it showed.** A batch showed a balance of 7. Offline, the kept one was 100.

**Cause.** Only calls that wrote nothing refreshed the kept results.

**Fix.** A write that returns columns refreshes them too. If the strand can't be asked by then, they are dropped, and the write succeeds.

**Cost.** With kept results, such a write takes a second round trip.

**Test.** In `web/test/answers.test.ts`, "kept results are no older than the rows that a write has shown", and `TestKeptResultsThatCannotReachACommitsRowsAreDropped`.
