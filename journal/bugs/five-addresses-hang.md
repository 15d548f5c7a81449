# Five addresses of one relay hung a node for good

A model found this, in the part `network`.

**How it showed.** A node knew five addresses with one relay's key, and the relay went down. One core then spun with the network's lock held, also after each restart.

**Cause.** A connection kept four addresses. Choosing homes learned the fifth and dropped another, and a new address of a dead relay asks for homes to be chosen again.

**Fix.** An address where the device should be reachable is never dropped, so it is news only once. Other addresses are bounded at 16, and choosing homes doesn't learn those. Bounding the loop, as the report offered, would have left the relay's rest reset at every turn.

**Cost.** Nothing.

**Test.** `TestChoosingHomesEndsHoweverManyAddressesADeadRelayHas` and `TestHintsAreBoundedAndDisplaceNoAddressThatIsNeededOrInUse` in `relayconn`.
