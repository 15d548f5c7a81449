# A deleted R\*Tree row stayed readable

A model found it, testing the SQL engine and the rules of membership (`rules`).

**How it showed.** `SELECT hex(data) FROM places_node` showed a deleted place's coordinates to a member who joined later.

**Cause.** R\*Tree lowers a node's count and leaves the cell's bytes, inside a live blob.

**Fix.** After each statement, the unused end of every node that it wrote is zeroed through a blob handle. SQL would need defensive mode switched off, which makes every statement compile again.

The first version also cleared the nodes that a dump inserts by name, before the table from which it learns a cell's size was there, and so zeroed live cells. `TestScriptsMatchTheSQLiteShell` caught that.

**Cost.** Each node that is written is read once more.

**Test.** `TestDeletedPlacesLeaveNoTrace`.
