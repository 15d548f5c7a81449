# A result that was forgotten offline was shown again

A model found this, in the part `browser`.

**How it showed.** `forget` succeeded, and after a reload the result was back.

**Cause.** It left the disk to the next round that succeeded.

**Fix.** It rewrites the record before it returns.

**Cost.** One sync.

**Test.** In `web/test/answers.test.ts`, "a result that was forgotten offline stays forgotten".
