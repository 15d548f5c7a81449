# `hosts add` deleted the last copy of commits

A model found this, in the part `operator`.

**How it showed.** A host was removed after the backup from which the strand was recovered. Adding it again deleted its replica, and saved nothing.

**Cause.** A removed device checks no recovery, so its replica was never found to have diverged.

**Fix.** A device that joins again takes a replica of any other history than the link's for diverged, unless the link shows that its history went on from there.

**Cost.** A removed device may save a file in which nothing is missing from the strand. The report beside it says so.

**Test.** `TestJoiningARecoveredStrandAgainFirstSavesTheCommitsThatItLacks`.
