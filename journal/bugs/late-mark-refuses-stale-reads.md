# A restored device refused stale reads a second time

`strandlab faults` found it, on seed 44004 with five voters, and a model traced it from the node's log.

**How it showed.** A restored voter had caught up. Two stale reads, a tenth of a second apart, were then refused as `catching_up`. One relay had just been down and another capped.

**Cause.** The folder had taken a new id when it saw that it was restored, and the strand had verified that. A relay's mark came later, and showed the same rollback. The device took yet another id, and refused stale reads until that was verified too.

**Fix.** It seemed that a fix would have to tell a mark of the known rollback from that of another. It needn't: either came before this run, and a replica that has caught up in this run has all that the device showed before it. So that goes on answering. The disk still takes a new id.

**Test.** `TestALateMarkTellsARestoredFolderNothingNew`, which now runs whole nodes.
