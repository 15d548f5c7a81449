# Short background tasks never finished a copy

A model found it, testing the clients (`clients`).

**How it showed.** A phone ran `SyncOnce` for 1.5 s at a time, and its process was ended after each. It fetched the same 3 MB twenty times.

**Cause.** Fetched pages were made durable every 2 s.

**Fix.** They are every 200 ms. Having `SyncOnce` do it as it returns would have kept the last moment too, but it would then wait for the disk past its deadline, and a failed flush would lose pages behind the transfer's back.

**Cost.** Up to five flushes a second during a copy. The manual now says that the last moment's pages may be fetched again.

**Test.** `TestShortSpellsAddUpToACopy`.
