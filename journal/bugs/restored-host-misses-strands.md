# A restored host never got back the idle strands that it had taken on since

A model found it, in the operator's tools.

**How it showed.** A host was restored from the night before. Idle strands that it had taken on since stayed at two copies of three, while `doctor` was healthy everywhere. When one more host stopped, they had no majority.

**Cause.** Only its own tickets at the relays led back to them. Those were missing if the strands were seconds old, if the host had more strands than fit, or if the relay had lost its records after a restart of the host, which filed nothing again for 40 days.

**Fix.** A host that starts with a seat from another disk asks each voter that it knows for tickets to all that they share: after 5 s, and again after 1, 11 and 71 minutes. A host also files its own tickets at every start.

**Cost.** After a move or a restore, each fellow goes through its strands four times. Each start of a host reads and writes up to 16 records at two relays.

**Not covered.** A strand whose ticket is missing, and none of whose voters the backup knows, still waits for its next request. So does one whose voters are away for all four rounds, or if the host restarts in between with all its seats renewed.

**Tests.** `TestARestoredHostGetsBackTheIdleStrandsThatItTookOnSince`, `TestAHostFilesItsTicketsAgainAtEachStart`. The finder's script passes for all three causes. `TestARestoredHostGetsBackAnIdleStrandWhoseTicketAndVotersItLacks` is expected to fail.
