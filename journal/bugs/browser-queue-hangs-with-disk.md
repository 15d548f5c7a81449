# A browser's `queue` waited for ever on a hung disk

A model found this, in the part `field`.

**How it showed.** With the sync of IndexedDB's log held up, there was no answer in 35 s.

**Cause.** The browser's store was assumed never to keep a commit waiting.

**Fix.** It shares the node's `kv.Attend`: after 15 s, work that has begun gives `unknown_outcome`, and any other is refused and never begins. Calls behind it are refused at once. Opening the store has the same limit.

**Cost.** A store that is only slow, and needs over 15 s, now gives an error where it would have answered in the end.

**Test.** `TestAPlainDiskThatHangsKeepsNoCallWaiting`. In `web/test/mishaps.test.ts`: "queueing on a hung store…".
