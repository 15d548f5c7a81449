# `history --keep off` erased nothing while the strand was in light use

A model found this, in the part `stress`.

**How it showed.** Seven minutes later its hosts still counted all 45 MB.

**Cause.** The archive was cleared only at a checkpoint, which a strand that never rests may not have for a day.

**Fix.** A voter trims its archive as soon as it applies a change of the setting, or opens a strand whose history is off and not yet erased, and then frees the disk.

**Cost.** One compaction for each such change.

**Test.** `TestAHistoryIsErasedAsSoonAsAnAdminSaysSo`.
