# `undo` refused a commit that had swapped unique values, or changed the case of a key

A model found this, in the part `field`.

**How it showed.** Undoing the latest commit gave `UNIQUE constraint failed` for two rows that had swapped places, and "rows have changed since" for `'ada'` made `'Ada'`.

**Cause.** Updates were reversed one at a time, and clashed halfway. And the vanished key was sought under its column's collation, though a record tells keys apart by their spelling.

**Fix.** An undo that meets a unique constraint is tried once more, with the updated rows set aside in a temporary table and put back together. Foreign keys are then off, and checked at the end. Keys are also compared by their spelling.

**Cost.** That second try checks every foreign key of the strand, and counts as a write of the whole rows.

**Test.** `TestAnUndoSwapsUniqueValuesBack` and `TestAnUndoPutsBackAKeysCase`.
