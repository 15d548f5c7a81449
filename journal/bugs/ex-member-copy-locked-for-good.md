# An ex-member's copy could not be read once its folder had moved

A model found this, in the part `ops`.

**How it showed.** After `leave` and a move to another disk, stale reads and `export --stale` gave `catching_up` for ever.

**Cause.** A copied folder answers nothing until it has caught up, which a removed device can't do.

**Fix.** A device that knows of its removal shows what it holds.

**Cost.** An ex-member that restores an older backup sees the older state, once it has learned of its removal.

**Test.** `TestAnExMembersCopyCanBeReadAfterItsFolderHasMoved`.
