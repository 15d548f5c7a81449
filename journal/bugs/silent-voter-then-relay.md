# A silent voter kept a phone at a silent relay

A model found this, in the part `network`.

**How it showed.** One voter went silent, and a few seconds later one relay. Writes took 4 s or failed, though a majority was at the other relay.

**Cause.** Resends to the voter spent the phone's whole budget of retries, on which pings and probes of other relays draw too.

**Fix.** A peer gets four retries in a row from the main budget, and after that shares a second with other silent peers. A ping that is answered at once is refunded, since each resend to a silent peer brings one. A reserve within one budget was considered and dropped: after a real outage every peer is long silent, and none could have retried until the reserve had filled again.

**Cost.** In a total outage a device may send up to twice as many retries.

**Test.** `TestSilentPeersLeaveRetriesForLeavingASilentRelay` in `mesh`.
