# A retiring relay left a strand with only a dead address

A model found it, testing membership and the network (`network`).

**How it showed.** A strand listed A, and B at a port that B had left. A retired to B's present address. The strand dropped A and kept B's dead one.

**Cause.** The roster ignored a successor whose key was listed, and still dropped the retired relay. The voter had checked only the address that was ignored.

**Fix.** The voter tries the listed address itself. If that is dead and the named one works, it lists the named one first. See [the design](../changing-relays.md).
Two relays that named each other made a strand commit for ever. A ring of successors now offers no replacement.

**Cost.** Such a move takes two commits, five seconds or more apart.

**Test.** `TestAStrandFollowsASuccessorThatItListsAtADeadAddress` and `TestRelaysThatNameEachOtherChangeNothing`.
