# The wallet said "Up to date" over a wrong balance

A model found this, in the part `wallet`.

**How it showed.** The wallet's process was paused while someone paid its member. The page stayed green.

**Cause.** A hung process keeps its socket open, and the page waited for ever for the next word, and for any request.

**Fix.** Freshness expires 6 s after the wallet last vouched for it, and requests have a time limit.

**Cost.** Nothing.

**Test.** `examples/tallyfield/browser/trouble.test.js`: "a hung wallet is not up to date, and loses neither a payment nor the form".
