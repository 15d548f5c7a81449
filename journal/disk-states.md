# What a voter concludes of its disk

**Decision:** each change of a disk's id is saved with its cause, and [one table](../docs/formats/protocol.md#disks-in-doubt) gives all that follows from it.

Before, a flag said that there had been a clone, a pair of ids that the node had given way, and a second flag that the id had changed in this run. Each was set and cleared at its own time, and four bugs lay between them.

## Telling a rollback from a clone

A seat that was taken in this run can't have been forgotten in a rollback, and must survive late news of one: a restored admin hears of it only after `recover`. But a clone has that seat too, and the news looks the same.

| Option | Why not, or why |
|---|---|
| Spare the seat only for a relay's first mark | A node that starts offline can read its clone's mark first. And a peer's accusation would then undo a recovery |
| Compare the counts that the runs started from | A future that was rolled back may have restarted often, and looks as late as a clone |
| Have the counter jump to the time | A rolled-back disk would then outrun every peer's memory by restarting |
| **A generation: the time, or one more than the disk's last** | A clone's is higher whatever its clock says. A wrong clock can only make a rollback look like a clone, which is the safe side |

## A relay that has no mark

An empty answer used to count as a good one, so filling a relay's room for marks switched the guard off. The disk can't know whether it ever filed one, since the snapshot may be older than that.

Merely waiting for a roll call was not enough. Work in any other strand files a new mark, which would vouch for the disk at the next start. So the lack of a mark changes the id, as a `chown` does, and that is saved before any mark is filed. It also gives the voter a second way back, by a new seat from the other two.

The price: if all relays lose their marks, a voter that restarts needs a majority without it, or all the voters. With one of three gone for good, that is `recover`.

The new delay exposed an older deadlock. Two copies resumed, with a floor at the third's log. The third then saw a sounder majority and waited for it, while that waited for its log. A voter below its floor no longer counts as sounder.

## An original that wakes

A clone waits a second for its original to move the mark. An original that was paused missed that, woke, and committed until its next mark: long enough to spend a credit again.

Reading the mark before each acknowledgement would make the relay a voter. Reading it after each idle spell would add a round trip to most payments on a quiet node. But an original that is running and connected is told that it has been displaced, so only a pause matters. A storage node now ticks twice a second, and after a gap, or `Resume`, reads its mark before it acknowledges or confirms anything. That costs a round trip after a pause, or 2 s if a relay is silent.

## What nobody can tell apart

In each pair the voters that are running get the same messages, and have the same disks.

| Harmless | Loses a commit | Refusing both would cost |
|---|---|---|
| B crashes and restarts. A is gone, and C lags | B's snapshot is taken, A and B commit, and B goes back to the snapshot before its next mark is filed, or the relay goes back with it | Either no majority goes on after a restart, so that no minority may be lost for good. Or each commit waits for a relay's disk |
| An only voter restarts offline, or its relay has lost its marks | The same, after commits and a restore in place | A laptop couldn't write without a network, and a relay's loss would need `recover` in every such strand |
| A voter is cut off from its relays, or its machine is frozen with its clocks | The same, while its clone runs | A voter could acknowledge only under a lease from a relay, so a relay's death would stop strands whose voters see each other |

The first needs a second fault beside the rollback, since A must be away. The others need fewer than three voters, or a laggard that never met the clone. [The rule for restarts](restarts.md) has since paid the price of the first, and of the third among several voters.

A move of an only voter has [a pair of its own](bugs/backup-passes-for-move.md), in which refusing costs little, so it refuses.

One gap only looked like these. A node remembers 32 runs, so restarting more often than that out of the relays' reach made any old mark pass for its own. Runs that filed nothing now push out none that did.
