# A host that was removed in mid-copy kept the part for good

A model found this, in the part `pools`.

**How it showed.** 30 MB stayed on the disk, and 120 MB in the quota, so a new guest was refused.

**Cause.** A host knew a dismissal only by the roster, which an unfinished copy lacks.

**Fix.** A removed strand with a recorded creator is dismissed too, and is deleted at once if its copy never finished.

**Cost.** None.

**Test.** `TestAHostThatIsRemovedBeforeItHasACopyGivesBackItsRoom`.
