# `undo` didn't follow foreign keys through generated columns

A model found this by reading.

**How it showed.** An undo swapped two members' cards back, and so handed a later payment to the other member.

**Cause.** A commit's rows have no values for generated columns, and those passed for NULL.

**Fix.** If the parent's key is generated, any commit that wrote two of its rows or replaced one may have handed a key over. If the child's is, any later write to it may refer to one. The undo is then refused.

**Cost.** Some harmless undos are refused in such a schema.

**Test.** `TestAnUndoFollowsForeignKeysThroughGeneratedColumns`.
