# `undo` didn't follow foreign keys through generated columns

A model found this by reading.

**How it showed.** An undo swapped two members' cards back, and so handed a later payment to the other member.

**Cause.** A commit's rows have no values for generated columns, and those passed for NULL.

**Fix.** If the parent's key is generated, a commit that replaced one of its rows, or wrote what a generated column reads in two, may have handed a key over. The first version counted any two rows, which a second model found to bar the undoing of credit limits. If the child's is, any later write to it may refer to one. The undo is then refused.

**Cost.** Some harmless undos are refused in such a schema, and one that may move a generated key needs a moment with no other commit.

**Test.** `TestAnUndoFollowsForeignKeysThroughGeneratedColumns`.
