# A node crashed as it started, if a strand checkpointed before it had opened

`strandlab faults` found it, at seed 72011, and a model traced it. It had no script.

**How it showed.** A voter that restarted on a full disk died of a nil pointer. Any start that had a long log to replay, or that was slow, could.

**Cause.** Replaying the log wakes the replica's upkeep, which asks its strand whether to keep the log. The strand looked at its replica, which it is given only when the opening returns.

**Fix.** The replica passes its state with the question.

**Cost.** None.

**Test.** `TestAReplicasUpkeepMayRunBeforeItsStrandHasOpened`.
