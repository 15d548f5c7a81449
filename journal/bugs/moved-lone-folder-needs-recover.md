# The moved folder of a strand's only device needs `recover` unless its relays vouch for it

A model found it, testing recovery.

**How it shows.** The node stops cleanly, and its folder is moved. If one of its relays is dead, or none has kept its marks, it refuses writes and even stale reads. `recover` mends that in 4 s, with no network. So does the return of a relay that was only down.

**Cause.** It is the cost of [keeping a founder's backup from forking its strand](restored-founder-forks-strand.md). Such a folder is the same as a backup from before anyone had joined, and only the relays can tell them apart.

**Fix.** The silent relay may be the one that knows of later commits, so the node can't go on by itself. But its operator knows whether the folder was moved, and now says so with [`vouch`](../restarts.md), which forks nothing.

**Test.** `TestAnOnlyDeviceThatWasMovedGoesOnAtItsOperatorsWord`.
