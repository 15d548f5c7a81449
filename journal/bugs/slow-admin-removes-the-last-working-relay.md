# On a slow link, an admin could remove the last relay that worked

A model found it, testing membership and the network (`network`).

**How it showed.** With only TCP and a round trip of 0.8 s, the removal committed through the very relay that it removed.

**Cause.** The check gave up when its new connection first counted as failed, after 2 s. Both relays then seemed dead, and a dead address is no loss.

**Fix.** A check goes on for 3 s and ten of the device's own round trips. A relay also counts as working if the device's own connection hears from it at that address meanwhile.

**Cost.** A check of a dead address takes 3 s, or up to 23 s on a very slow link.

**Test.** `TestACheckOnASlowLinkTellsAWorkingRelayFromADeadOne`.
