# Another relay at one of a name's addresses hid the right one

A model found this, in the part `operator`.

**How it showed.** A relay's name had a stale record, at which another relay answered. Devices never tried the name's second IP address, and `status` blamed the pass.

**Cause.** A refusal led only to the next listed address, and each began at its name's first IP address.

**Fix.** Once every listed address has refused, the next IP address goes first. After a stream that brought only refusals, TCP dials the IP addresses in turn.

Reading that code showed another fault. Each look-up reset the count of pings, and each change of address needs a look-up. So a relay with two names that never answered, or refused both, was never taken to have failed, and was tried without a rest. Now only the pings that waited for the look-up are forgiven.

**Cost.** A relay with several names is looked up again after each refusal, at most four times before it rests. [One with a single name is not](refused-device-floods-dns.md).

**Tests.** `TestARefusalLeadsToANamesNextIPAddress`, `TestARefusedStreamLeadsToANamesNextIPAddress` and `TestARelayWithTwoNamesCanFail`.
