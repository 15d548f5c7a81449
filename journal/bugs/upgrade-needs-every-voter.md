# An upgrade from the first release needed every voter

A model found this, in the part `ops`.

**How it showed.** Two of three voters were upgraded while the third was off. They gave `no_quorum` until it came back, or an admin ran `recover`.

**Cause.** A relay that has no mark puts a disk in doubt, and the first release filed none.

**Fix.** A folder that has a count but no lineage is from that release. It notes that, and isn't doubted for the lack of a mark until it may have filed one. A mark that a relay does show still proves it old.

**Cost.** A snapshot from before the upgrade passes for sound if its relays have also lost the later marks, as it did in the second release. That is the first pair in [disk-states.md](../disk-states.md#what-nobody-can-tell-apart), with a relay that went back.

**Test.** `TestAMajorityThatHasNeverFiledAMarkGoesOnAfterItsUpgrade`.

## With a relay away too

A model read that such a folder still waited for every relay or every voter, since no relay could show it a mark. One relay's word that it has none now counts as that relay's mark would. A snapshot from before the upgrade thus passes if the relays that answer have missed all its later marks, as any snapshot does. `TestAnUpgradeFromTheFirstReleaseNeedsNeitherEveryVoterNorEveryRelay` shows it.
