# A strand that had removed a host kept its quota

A model found it, in the operator's tools (`ops`).

**How it showed.** One guest ran `hosts remove`. Another's writes were then `disk_full` at 10 MB on a host of 30 MB, for good.

**Cause.** A host keeps such a copy until it needs the room, but looked for room only when a new strand came.

**Fix.** A dismissed strand's bytes count against nobody, so leaders are told of that room. The host deletes those strands once nine tenths of its quota are really taken. Deleting them when a write is refused would not have worked: the leader refuses it, and the host never hears.

**Cost.** A host can be over its quota for the moment that the deletion takes.

**Test.** `TestAGuestGrowsIntoTheRoomOfAStrandThatHasRemovedTheHost`.
