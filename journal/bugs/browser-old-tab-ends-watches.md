# One tab from before a deployment ended every tab's calls

A model found this, in the part `field`.

**How it showed.** The tab that was next in line couldn't fetch its worker. A newer tab's live query then ended with `internal`.

**Cause.** A tab that failed to host told all the others to fail.

**Fix.** It looks at the lock's line first, and leaves quietly if another tab waits there. Only the last gives up for all. A tab volunteers only for its first waiting call, or two broken tabs with steady callers would pass the lock back and forth and fail nothing.

**Cost.** A tab that fails to host reads the lock's line once. Calls wait while the next tab tries.

**Test.** In `web/test/mishaps.test.ts`: "a tab whose release is no longer served…".
