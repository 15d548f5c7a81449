# A restarted relay didn't get an idle strand's records back

A model found this, in the part `network`.

**How it showed.** A sleeper knew only a relay that was neither of the voter's two homes. That relay restarted, and the sleeper got `no_quorum` for up to a day.

**Cause.** A device learns of a restart only over an open connection, and closed the others after a minute.

**Fix.** Storage keeps a connection to each of its strands' relays, for a [spare reservation](../spare-reservations.md).

**Cost.** A storage device that is no hub pings each relay every 15 s, where it pinged two. The pings leave together.

**Test.** `TestARestartedRelayGetsAnIdleStrandsRecordsBack` in `node`.
