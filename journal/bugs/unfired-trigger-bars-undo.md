# Three harmless commits barred an undo, for untrue reasons

A model found this, in the part `engine-fixes`.

**How it showed.** They were an update beside a trigger that never fired, the undo of a swap in another column, and a new search index with a column of the table's name.

**Cause.** The first [footprints](../undo-footprints.md) were too wide. They joined the assignments of all compiled triggers, had the whole rows that an undo set aside, and took each word of a virtual table's definition for a table.

**Fix.** A trigger counts only if it assigns every column that changed, an undo's footprint is its claim, and only `content=` is followed.

**Cost.** A comparison of values, where several triggers can update one table.

**Test.** `TestAnUndoIsNotBarredByWhatNeverWroteItsValues`.
