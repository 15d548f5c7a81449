# A device with only TCP never tried a relay's second IP address

A model found it, testing membership and the network (`network`).

**How it showed.** A relay's name had two IP addresses, and the first took connections but sent nothing. The member got `no_quorum` for all of 75 s.

**Cause.** A dial by name stops at the first address that connects. They were taken in turn only after a stream had brought a refusal.

**Fix.** They are also taken in turn after a dial that failed, and after a stream that opened and brought nothing.

**Cost.** After a relay's outage, an address that drops packets can cost such a device one more dial, of up to 10 s.

**Test.** `TestASilentStreamLeadsToANamesNextIPAddress`.
