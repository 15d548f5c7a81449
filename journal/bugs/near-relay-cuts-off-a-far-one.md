# One strand's near relay cut off another strand's far one

A model found it, testing membership and the network (`network`).

**How it showed.** A device with only TCP had a round trip of 0.9 s to its strand's only relay, and was in a second strand with a near one. Most of its payments failed.

**Cause.** A relay's time to answer went by the device's best relay of any strand. So the far one failed after 0.6 s, and its stream was closed, again and again.

**Fix.** A relay is judged beside those that could take its place: the others of the strand that would be worst off without it. The node's own relays, and former ones, make no such list.

**Cost.** A relay that one strand can't do without is no longer failed for slowness in a second strand that could. That strand's sessions still leave it once it is [outdone](../routes.md).

**Test.** `TestAFarRelayIsJudgedOnlyBesideThoseThatCouldTakeItsPlace`.
