# The upgrade stopped a strand that was at its quota

A model found it, testing the operator's tools (`operator`).

**How it showed.** After a rolling upgrade, a full strand with an FTS5 table of external content had no majority, even for a `DELETE`.

**Cause.** [The scrub](../scrub.md) ran `optimize`, which writes a second copy of the index before it frees the first. The hosts refused that entry, under every leader.

**Fix.** The scrub merges 64 leaves at a time, each step freeing what it has read. So indexes of over 16 MiB are now merged too. No step may take the strand past an admin's room: it is put off for a minute instead.

**Cost.** On a strand with less than about 256 KB of that room, the rest of the scrub waits. Every device fetches a merged index again, however large.

**Test.** `TestAScrubMergesAnIndexWithinTheRoomThatThereIs`.
