# `recover` took hosts that a full relay had turned away for gone

A model found this, in the part `operate`.

**How it showed.** A relay restarted, and other strands' storage took all its places. Three hosts ran and were connected to it. `recover` went on without them, with no `--lost`, and dropped a confirmed payment.

**Cause.** A relay's answer that a device is absent says whether it has been turning devices away. The search used that only to go on to other relays, and called the peer offline either way.

**Fix.** A peer's path now has that doubt. `recover` treats such a voter as silent, so it refuses and names it.

Cost: at a relay that has lately been full, or is draining, `recover` takes 75 s and needs `--lost` for voters that are really gone.

**Test.** `TestAFullRelayCannotSayThatAVoterIsGone`.
