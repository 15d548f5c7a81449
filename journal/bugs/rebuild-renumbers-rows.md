# A rebuild renumbered hidden row ids

A model found it, testing the SQL engine and the rules of membership (`rules`).

**How it showed.** After `INSERT INTO new_notes SELECT * FROM notes`, a search of an index on the row ids gave 'cheese' for 'bread'. In the shell it is right.

**Cause.** SQLite keeps the ids when it copies whole records, and we had [switched that off](../checks.md), because it skips checks.

**Fix.** A member with `write` may copy records into an empty table, and the checks that ask who writes, or when, are run on it afterwards. Such a statement is never cached, since its code depends on the table being empty.

**Cost.** It is compiled at each run. Inside a trigger, rows are still copied one by one.

**Test.** `TestARebuildKeepsHiddenRowIDs`.
