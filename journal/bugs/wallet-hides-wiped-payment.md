# After its data was cleared, the wallet showed a lost payment as waiting

A model found this, in the part `wallet`.

**How it showed.** A payment was queued offline, and the site's data was cleared with the tab open. The page went on listing it, said that it was offline, and refused the link that would let its member back in.

**Cause.** The wallet took `not_found` for one more passing error.

**Fix.** It goes back to the welcome page, under a notice that lists the unconfirmed payments and stays until it is put away. A page that is opened after the wipe has nothing to list, so the welcome page says in general what a wipe loses.

**Cost.** None.

**Test.** In `web/test/paying.test.ts`, "says what was lost when its data is cleared".
