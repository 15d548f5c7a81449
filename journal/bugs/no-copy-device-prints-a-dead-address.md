# A device with no copy printed the strand's old relays

A model found this, in the part `network`.

**How it showed.** The strand changed its relay, and the device followed. `relays` and `address` named only the old one.

**Cause.** It has the list twice. The leader's news goes to its membership, and those calls read its outline.

**Fix.** They read the membership. Renewing the outline at the news could fail, and would leave two lists.

**Cost.** None.

**Test.** `TestADeviceWithNoCopyGivesTheRelaysThatItHasHeardOf`.
