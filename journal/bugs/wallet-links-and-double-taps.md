# The wallet said untrue things of links, and misread double taps

A model found this, in the part `wallet`.

**How it showed.** It said that a link had not been used after joining by it, and dropped a removed device's way back. A double tap made two invitations, or answered a dialog unseen. A used link left no way to paste another, a second tab's Join failed after the first's, and a removed wallet said "Offline".

**Cause.** It judged a link before it had heard from the strand, and didn't know which it had tried. The rest were missing cases.

**Fix.** A link is refused only once the ledger is fresh, and silently if this tab tried it. A dialog takes no taps for half a second. Waiting payments still can't be cancelled, which would be a new feature.

**Cost.** The half second before a dialog takes a tap.

**Test.** `web/test/fumbles.test.ts`.
