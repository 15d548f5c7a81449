# A sleeping admin's `recover` ignored an earlier one

A model found it, testing the core (`core`). Another found the second form, on the real programs too.

**How it showed.** While an admin slept, another was appointed, recovered the strand, and was lost. The first then recovered from its own old state, though a member that held every commit was online.
It did the same beside a recovery that was running, if only new hosts were awake. Being later, its own would then have won.

**Cause.** It judged the earlier recovery by a roster from before the appointment. And it asked only the devices in that roster.

**Fix.** A replica from before the state that was recovered refuses only a founder that it knows to be removed. If it can't show the founder's right, `recover` names the member whose word it took. Refusing instead would have left no way on, since a link from a dead recovery can't be opened.
The device that last showed a recovery is asked too, and is believed in nothing but an admin's signature.

**Cost.** None.

**Tests.** `TestARecoveryGoesOnFromOneByAnAdminWhoseAppointmentItSleptThrough` and `TestARecoveryIsRefusedBesideOneThatRunsOnHostsThatTheAdminNeverKnew`.
