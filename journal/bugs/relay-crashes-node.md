# One packet from a relay crashed a node, at every start

A model found this, in the part `network`.

**How it showed.** A relay sent a call from connection 0 for a session that the node didn't have. The node died of a nil pointer, and again at each start, since the relay stayed listed.

**Cause.** In a route, connection 0 stands for a peer that has yet to be called, so the reset was addressed by the peer, and there was none.

**Fix.** A frame from connection 0 is dropped where it enters.

**Cost.** Nothing.

**Test.** `TestNoFrameFromARelayCrashesADevice` in `mesh` gives a device every type of frame with extreme connections, devices and bodies.
