# The wallet lost a payment whose tab was reloaded

A model found this, in the part `wallet`.

**How it showed.** While the hosting tab was stalled, another tapped Pay and was reloaded. There was no payment and no notice.

**Cause.** Until a worker took the call, it was only in that tab's memory.

**Fix.** The wallet keeps it in `sessionStorage` until `queue` ends, and queues it again under its key after a reload. It asks before the tab is closed meanwhile. `localStorage` would outlast a close too, but could then make a payment days after its member had made it again in another tab.

**Cost.** The browser asks before it closes a tab with such a payment.

**Test.** The first of `web/test/fumbles.test.ts`.
