# An undo gave a later payment to another member

A model found this, in the part `engine-fixes`.

**How it showed.** Two members' cards were swapped, and one was then paid. Undoing the swap made the payment the other's. The same happened if one commit deleted a member and gave the row id to a new one.

**Cause.** The undo handed a key from one row to another. Every child still had a parent, so no foreign key broke, and an insertion meets no claim. The swap had been refused until [such undos were made to work](undo-refuses-reordering.md).

**Fix.** The device works out which referenced keys the undo hands over. If there are any, it reads every later commit, and refuses if one made a row refer to them. The undo also demands that the count of such rows is what it was before that reading. Refusing for any referring row would have been simpler, but would bar undoing a `REPLACE` of a parent that has older children.

**Cost.** One more read for each undo, and the whole log since for these. Keys in generated columns are not followed.

**Test.** `TestAnUndoGivesNoLaterRowToAnotherParent` and `TestAnUndoSeesARowThatComesToReferToItsOwnMeanwhile`.
