# A round trip of over a second lost the snapshot at every statement

A model found it, testing the clients and connectors (`clients`).

**How it showed.** At 1.1 s, every remote transaction got `snapshot_expired` once a row that it had read changed.

**Cause.** Silence was a fixed second.

**Fix.** It is a second and the round trip to that voter. See [silence](../remote-silence.md).

**Cost.** A dead voter is noticed a round trip later.

**Test.** `TestALongRoundTripIsNoSilence`.
