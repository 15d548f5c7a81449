# A strand that fills its hosts

A host over its quota used to behave as if its disk were full: it dropped every entry. With two hosts and a founder, or three hosts of one size, they all got there
with the same entry. After that the leader still heard heartbeats and still proposed, but nothing committed, so every write hung until it became an unknown outcome.
That included the `DELETE` and the `hosts add` that would have cured it. `doctor` makes a fresh read, which needs no entry, and said that all was well.

The fault is general: a follower can't refuse an entry that it is needed for, because a leader can't take a proposal back. Only the leader can say no, and only before it proposes.

| Option | Why not, or why |
|---|---|
| A full host takes the entries that don't grow the file | The entry that does grow it is already in the log, ahead of the deletion |
| Stop growth when any voter is full | Simplest, and it keeps every copy current. But one small host would then stop a strand that has a healthy majority |
| Hosts lease room to each strand | Exact, but a host has thousands of idle strands, which would hold leases or have to wake to return them |
| **Every message between voters names the sender's room, and the leader keeps to what a majority has** | Four bytes a message, and none when the room is above the largest strand. It covers a full disk too |

Three things had to be added.

- **Reports go stale** while a strand sleeps, in both directions: other strands take the room, or the operator gives more. A write that meets the limit, or is large, is
  already tried beside the sequencer, so it asks the voters again there. Nobody else waits for that round trip.
- **A host can still be overdrawn,** by writes in flight and by the leader's own records. The leader therefore says whether it is keeping to this host's room, and a host that is told so goes on taking entries.
  It believes that only for a tenth of its quota (2 to 128 MiB), since the leader may be any guest's device.
- **A host that the strand has outgrown says that it doesn't vote** when probed. Otherwise, with another voter away, writes would hang as before. Now they get a final `no_quorum`.

A write without room is refused, not rejected, so a queued one waits and commits when there is room. The price is that it holds up the writes queued behind it.
