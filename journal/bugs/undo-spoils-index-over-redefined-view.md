# An undo spoiled a search index whose view had been widened

A model found this, in the part `engine-fixes`.

**How it showed.** A search index's content view was widened to another table. Undoing an earlier write to that table left searches wrong.

**Cause.** A footprint followed only a virtual table whose text was new.

**Fix.** It also follows one that was made again as it was, or that reads through a view which is new.

**Cost.** None.

**Test.** `TestAnUndoIsRefusedOnceASearchIndexHasComeToCoverItsTable`.
