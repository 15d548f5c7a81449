# A tab from before a deployment ended the live queries of one that had stalled

A model found this, in the part `devices`.

**How it showed.** The hosting tab showed a `confirm()` for 4 s. An old tab took the lock, couldn't fetch its worker, and the first tab's live queries ended with `internal`.

**Cause.** [The earlier fix](browser-old-tab-ends-watches.md) still had the last in line give up for all, and a stalled tab is not in line.

**Fix.** The message is gone. A tab that can't host ends only its own calls. If none can, each finds that out for itself, which costs up to 2 s more.

**Test.** In `web/test/mishaps.test.ts`: "such a tab ends no call of one that it took for frozen".
