# A browser's reads waited without limit on a hung store

A model found this, in the part `devices`.

**How it showed.** With a kept live query, `query` and a write that returned rows gave no answer for as long as IndexedDB's sync hung.

**Cause.** A read waits until the kept results are no older than it, and their write had no limit.

**Fix.** That write is attended as the outbox's are. The read fails with `overloaded` after 15 s, and later ones at once. It can't be answered, since the kept results can be neither refreshed nor dropped.

**Cost.** On a store that is only slow, a read that would have been answered after 15 s now fails.

**Test.** In `web/test/mishaps.test.ts`: "a read is answered though…".
