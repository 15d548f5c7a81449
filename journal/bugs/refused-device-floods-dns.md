# A refused device looked its relay's name up without rest

A model found this, in testing [the fix that tries a name's other IP addresses](name-with-other-relay.md), which caused it.

**How it showed.** A relay with an A and an AAAA record changed its pass. Two idle devices then sent 5,300 DNS queries in 75 s, against 290 with one record.

**Cause.** Each refusal dropped the IP addresses in hand, so each of the next pings needed a look-up, and a refused stream was asked again too.

**Fix.** A relay with one listed address is tried once at each IP address in hand, and then rests. A refused stream ends the try.

**Cost.** None. A relay that is listed under several names is still looked up at each refusal.

**Test.** `TestARefusedDeviceTriesEachOfANamesIPAddressesOnce`.
