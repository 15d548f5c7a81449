# An eviction that was refused had deleted the guest's pages

A model found this, in the part `disks`.

**How it showed.** A host with nothing free was told to evict a guest whose other voter was away. The request's time ran out, and the answer was `overloaded`, which is final. The page file was gone.

**Cause.** On a full disk an eviction deletes the pages first, so that it can record anything. Two refusals still came after that: the caller's deadline, and a strand that needs the host.

**Fix.** Once the pages have gone the eviction runs to its end, and a caller that can't wait gets `unknown_outcome`. Deleting them later was the other option, but "deleting would not free enough" would then follow a farewell that stands.

**Cost.** A host with nothing free [decides beforehand](evict-deletes-only-storage.md) whether the strand needs it.

**Test.** `TestAnEvictionThatHasDeletedThePagesIsNotRefused`.
