# A tab that once stalled never took over again

A model found this, in the part `browser`.

**How it showed.** The tab that had replaced it closed, and a queued write waited for good.

**Cause.** It heard of the new worker before it learnt that its lock was stolen, and left the line. Only pings would have brought it back, and a tab with no call sent none.

**Fix.** Every tab pings, an idle one every 2 s. That covers each way of leaving the line, and a frozen host beside an idle tab, with no handler for each. It costs a message every 2 s, and a device that can't start is tried again every 10 s.

**Test.** In `web/test/mishaps.test.ts`: "a tab that once stalled takes over again…".
