# A large remote read got no_quorum on a slow downlink

A model found it, testing the clients and connectors (`clients`).

**How it showed.** At 400 kbit/s, a read of 700 kB failed when 650 kB had arrived.

**Cause.** The voter promised once, for a link of 128 KiB/s.

**Fix.** It renews its promise for as long as the reply is crossing. See [silence](../remote-silence.md).

**Cost.** One small message a second for each large reply under way.

**Test.** `TestASlowDownloadIsNoSilence`.
