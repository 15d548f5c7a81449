# After the Back button, a page didn't send its outbox

A model found this, in the part `field`.

**How it showed.** A page came back from the back/forward cache, and its queued write waited until its next call.

**Cause.** It left the line at `pagehide`, and sent no pings while it had no call.

**Fix.** The same as for [a stalled tab](stalled-tab-never-takes-over.md).

**Cost.** That of the same fix, and no more.

**Test.** In `web/test/mishaps.test.ts`: "a page that comes back from the back/forward cache…".
