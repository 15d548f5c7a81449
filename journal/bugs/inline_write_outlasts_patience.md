# A write just under the size for staging was unknown_outcome on a home uplink

A model found it, testing the core (`core`).

**How it showed.** At 200 kB/s, a lone write of 3.5 MB and another member's payment behind it both ended after 15 s, with advice about a copy of the device.

**Cause.** The leader did not count as busy while its entry was crossing to the voters.

**Fix.** It says that it is busy while a batch is in flight and much has yet to leave for a voter.

**Cost.** The payment commits, but still waits for the entry: 37 s in that case. Staging smaller writes would shorten that, and run each of them twice.

**Test.** `TestAWriteWaitsWhileItsEntryCrossesToTheVoters`.
