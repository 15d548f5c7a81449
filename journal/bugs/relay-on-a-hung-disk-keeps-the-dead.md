# A relay on a hung disk never dropped a silent device

A model found this, in the part `operate`.

**How it showed.** It went on forwarding, but the dead kept their places until no new strand could be reached, and `recover` never heard that hosts were gone.

**Cause.** One loop both expired connections and saved the counts of traffic.

**Fix.** The disk's work has a goroutine of its own.

Cost: none.

**Test.** `TestARelayWhoseDiskHangsStillForgetsSilentDevices`.
