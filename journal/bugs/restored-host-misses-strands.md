# A restored host never got back the idle strands that it had taken on since

A model found it, in the operator's tools.

**How it showed.** A host was restored from the night before. Idle strands that it had taken on since stayed at two copies of three, while `doctor` was healthy everywhere. When one more host stopped, they had no majority.

**Cause.** Only its own tickets at the relays led back to them. Those were missing if the strands were seconds old, if the host had more strands than fit, or if the relay had lost its records after a restart of the host, which filed nothing again for 40 days.

**Fix.** A host that starts with a seat from another disk asks each voter that it knows for tickets to all that they share: after 5 s, and again after 1, 11 and 71 minutes. A host also files its own tickets at every start.

**Cost.** After a move or a restore, each fellow goes through its strands four times. Each start of a host reads and writes up to 16 records at two relays.

**Later.** A strand whose ticket was missing, and none of whose voters the backup knew, still waited for its next request. So each host now polls its fellows once an hour, as `/health` does, and one that lacks a strand is sent its tickets. So does any other device that votes beside a strand's only host, at the cost of that hourly poll. At first it did so beside several, and the simulator found that idle strands were no longer quiet.

An emptied host also got back only 110 of 280 idle strands. Tickets come 500 a second, and those of a stranger are rationed, as its fellows are at first. A host that has got a strand back now asks its sender again after 35 s, until a round brings nothing new.

**Tests.** `TestARestoredHostGetsBackTheIdleStrandsThatItTookOnSince`, `TestAHostFilesItsTicketsAgainAtEachStart`, `TestARestoredHostGetsBackAnIdleStrandWhoseTicketAndVotersItLacks`, `TestARestoredHostGetsBackAnIdleStrandWhoseOtherVotersAreNoHosts`, `TestAnEmptiedHostGetsBackMoreIdleStrandsThanItHasTimeForAtOnce`.
