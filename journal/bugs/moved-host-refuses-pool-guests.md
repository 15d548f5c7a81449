# A host whose own relay had retired took no guests once its folder was moved

A model found this, in the part `host-fixes`.

**How it showed.** Its pool listed it as well, and new strands got two hosts of three.

**Cause.** [A new disk waits](emptied-host-revives-its-old-address.md) until it has read its address and bars from one of its own relays. Those follow no successor. That wait was never released.

**Fix.** Only the host's own address waits. For its pool's guests it tries the relays, and then goes on.

**Cost.** A moved host may take a pool's guest before it has read its own bars.

**Test.** `TestAHostWhoseOwnRelayIsGoneTakesItsPoolsGuests`.
