# The creator went on standing in beside a member's server

A model found this, in the part `core`.

**How it showed.** It stayed as a fourth voter, so the strand stopped while it slept and one server was off.

**Cause.** It was called in by the number of all storage devices, and relieved by the number of hosts.

**Fix.** Once it has stood in, all count both ways. It likewise steps back if the one other that is left is a member's.

**Cost.** None.

**Test.** `TestTheFounderStopsStandingInOnceAMembersDeviceIsTheThird`.
