# Catching up in turn on a short disk

**The problem.** Catching up takes room that only its end gives back. Eight strands that began together [each got part of the way](bugs/strands-share-the-room-and-none-catches-up.md), and stayed there. It is a deadlock over one resource.

| Option | Verdict |
|---|---|
| Reserve a large write's size at its first chunk | Not built. A follower can't tell a chunk from any other entry, so the protocol would change. It does nothing for copies |
| Let one strand at a time use the reserve | Not built. A strand that has really grown would keep it |
| Always catch up on few strands at a time | Not built. A host with thousands of strands and ample room would restart slowly |
| **Each borrows what it may need, and waits if the loans would pass the free space** | Kept. With ample room nobody waits. All eight strands caught up |

A copy knows about what remains, and borrows that. A voter that takes entries from its leader doesn't, so after 1 MiB of entries that were committed without it, it allows for a rewrite of the strand.
If it is refused, it becomes a copy, since that has a loop in which to wait: an idle leader would not send the entries again. Entries that a commit waits for never need a loan.
The first version left the feed out, since a follower that is far behind becomes a copy anyway. With a phone in the voter's place, one run of two then stuck as before, so the feed asks too.

Loans lapse after 10 s, so a strand whose peers have gone holds nobody up. They don't lapse while the disk is full, or the next strand would take the room that the first was waiting for. Small strands may use room that large ones may not, so each kind has a turn of its own.

One strand that can never fit would hold the turn for ever. So a copy that has filled the disk beside its old pages gives the new ones back after a minute. It tries again once there is a quarter more room, or all that it seems to need. That may fetch pages twice, and frees nothing where files can't have holes.

**Not covered.** A voter that keeps up with large writes to several strands at once takes their chunks as they come.
