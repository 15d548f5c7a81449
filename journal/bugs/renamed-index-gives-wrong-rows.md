# An FTS5 table that was renamed after a delete gave wrong rows

A model saw it, testing the clients and connectors (`clients`).

**How it showed.** A table with `columnsize=0` was renamed in the transaction that deleted from it. After the commit, a search found rows that lacked its word.

**Cause.** Its [skip lists](search-finds-next-word.md) were to be trimmed at the commit, under the old name.

**Fix.** None of its own: [SQLite 3.55](search-after-delete-takes-wrong-rows.md) needs no trimming. The second release gives 23 rows for 12, and this one 12.

**Cost.** None.

**Test.** `TestAnIndexThatIsRenamedAfterADeleteGivesNoWrongRow`. It was written after the move to 3.55, so it has not been seen to fail.
