# An emptied device got two strands back under each other's names

A model found this, in the parts `network` and `operator`.

**How it showed.** A device called two strands of one name `club` and `club-2`, and lost its disk. The busy one came back first, as `club`, and the application wrote to the wrong community.

**Cause.** A voter's ticket had only the strand's own name, and the device's own tickets were read later.

**Fix.** The strand records what a device calls it, where that differs, and its tickets give that name. The device also reads its own tickets before it takes another's. If its name has been given away meanwhile, the strand gets one with its id, never a number that may have been another's.

Own tickets alone fail a device with no relay of its own. Giving every strand that they don't cover a name with its id would be safe, but would break the programs of each such device for the sake of the few with two strands of one name.

**Cost.** One commit when a device renames a strand, and a private table. The first join of a run waits for the node's own relays, for up to 3 s. A device that loses its disk before it has reached an upgraded leader has only its own tickets to go by.

**Test.** `TestStrandsComeBackUnderTheNamesThatTheyHad`, `TestADevicesOwnTicketsNameTheStrandsThatDoNotKnowTheirAliases` and `TestAStrandWhoseNameIsGoneTakesNoneThatMayHaveBeenAnothers`.
