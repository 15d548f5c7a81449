# The wallet hid a removed member's balance

A model found this, in the part `wallet`.

**How it showed.** The balances shown no longer summed to zero. The member's own page still offered credit, and after a reload stayed on "Fetching the ledger".

**Cause.** The list left out removed members, and a live query ends at removal.

**Fix.** A removed member with a balance stays in the list. Its own page shows its last copy, says that it was removed, and has no forms.

**Cost.** Nothing.

**Test.** `examples/tallyfield/browser/trouble.test.js`: "a removed member's balance stays in the list, and its own page says what happened".
