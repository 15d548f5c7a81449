# A repeat was called `unsent` after another tab had closed

A model found this, in the part `client-fixes`.

**How it showed.** A tab committed under a key. The tab that ran the worker closed, and the first queued the repeat offline. It was `unsent`.

**Cause.** [The keys that had left](repeat-is-called-unsent.md) were known only to the worker.

**Fix.** Each tab notes the keys that any tab gives to a worker, since it overhears all requests. It clears `unsent` if an earlier worker had the key.

**Cost.** Memory for up to 65,536 keys in each tab. A key that an earlier worker had but never sent counts as sent.

**Test.** "a repeat is not called unsent though its key went with the hosting tab", in web/test/tabs.test.ts.
