# A browser whose outbox had filled its quota never sent it

A model found this, in the part `devices`.

**How it showed.** An offline browser queued 49 photos, until it got `disk_full`. Online, one committed, all stayed `queued`, and none could be cancelled or dismissed.

**Cause.** A verdict is stored by writing its entry again, which takes room, and the next writes wait for that. A node keeps a reserve, and a browser kept none.

**Fix.** A batch that only adds records is stored beside a ballast of 1 MiB. One that replaces a record may delete the ballast, and try again. `navigator.storage.estimate()` was the other way, but nothing binds a browser to refuse by that figure. Keeping verdicts in memory would have let one that was shown be forgotten.

**Cost.** 1 MiB of each browser's storage. A site that goes over its quota for other reasons still gets no verdicts until it has room.

**Test.** In `web/test/offline.test.ts`: "an outbox that has filled the quota is sent".
