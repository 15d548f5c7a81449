# One post pushed declines off everyone's screens

A model found this, in the part `wallet`.

**How it showed.** A post of 60 joined emoji made the page three screens wide.

**Cause.** A single cluster of characters can't wrap, and nothing clipped it.

**Fix.** Cards, rows and notices clip what they hold.

**Cost.** None.

**Test.** In `web/test/paying.test.ts`, "keeps its width whatever is posted".
