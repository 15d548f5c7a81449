# Keys' records pushed a full strand past its hosts' quotas

A model found this, in the part `core`.

**How it showed.** On three full hosts, seven keyed transactions that read 200 kB each stopped all commits for good, deletions included.

**Cause.** The leader held programs to the voters' room, but not its own records: of keys, queued writes, cancellations and incarnations. They used up the hosts' grace, and the hosts stopped voting.

**Fix.** The records have an overdraft: 512 KiB for members, and 1.25 MiB for an admin and for cancellations, against a grace of 2 MiB at least. Past it, a transaction that would leave a record goes on trial, and is `disk_full` unless it frees pages. Results of over 1 KiB get no overdraft. A deletion is never refused for them: its key does without. Changes of membership are exempt.

The overdraft starts at the size at which the room ran out, which a row of the table of sessions holds. Counting from the room was the first idea. But a host's room shrinks as its other strands grow, and a full disk's follows the size, so that was both too strict and no bound. Counting in the leader's memory would have given each new leader another overdraft. Dropping every key's results when full was simpler, and would have broken the promise that a repeat gives the first outcome.

A strand that is stuck already mends at the upgrade, since a host that starts gives a new grace.

**Cost.** In a full strand whose overdraft is spent, keyed and queued writes wait for a deletion, even those that add nothing. The repeat of a deletion whose large results found no room may be `unknown_outcome`.

**Test.** `TestKeysDoNotOutgrowFullHosts` and `TestAQueuedWriteCanBeCancelledAtTheBrim` in `node`.
