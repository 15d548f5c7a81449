# `join` deleted the last copy of commits

A model found this, in the part `operator`.

**How it showed.** The strand was recovered from before a member had joined. Joining again deleted that member's replica while it was still being saved to a file.

**Cause.** Nothing that erased a replica asked whether it had yet to be saved, and closing the strand cancelled the export.

**Fix.** Every erasure first saves a diverged replica, and refuses if it can't. The new membership keeps the warning that names the file.

**Cost.** `join`, `forget` and an eviction wait for that export, and fail if the disk has no room for it.

**Test.** `TestJoiningARecoveredStrandAgainFirstSavesTheCommitsThatItLacks`.
