# A backup from the first release, restored in place, spent a credit twice

A model found this, in the part `fixes`, while testing other fixes.

**How it showed.** An only voter was backed up, upgraded from the first release, and later restored in place. Its relay was up and held its mark, yet it voted, and a credit was spent again. The second release refused.

**Cause.** A folder with no lineage named its marks by its present disk id. The restore had just changed that, so it looked for marks that were never filed. That was harmless until [such a folder could count as touched](upgrade-after-hard-link-backup.md), which lets an only voter go on.

**Fix.** It takes the earliest id that these same files have had. A copy still takes a new one: if it filed marks as its original, a trial upgrade of a copy would cost the original its seat.

**Cost.** None.

**Test.** `TestAFolderWithNoLineageKeepsItsMarksUnlessItIsCopied`.
