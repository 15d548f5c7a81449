# A host restored from while it was removed stayed removed

A model found this, in the part `ops`.

**How it showed.** A host was removed, backed up, added again and restored. It said `removed` for good, while the strand counted it as one of three voters.

**Cause.** A device that had recorded its removal never asked again.

**Fix.** It asks the voters when its folder has been restored, and when a leader calls on it. If they take it for a member it catches up, and then [takes on its present membership](restored-backup-replays-removal.md).

**Cost.** One round of probes at each start of a removed device whose folder has been moved.

**Test.** `TestAHostRestoredFromWhileItWasRemovedVotes`.
