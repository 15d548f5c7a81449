# A search in the transaction that deleted found rows that lacked its word

A model found it by reading, and tests reproduced it.

**How it showed.** A search that should count 12 rows counted 28, and stored that: in a trigger that had just deleted from the index, and in a later statement if the table had `columnsize=0` and no content of its own.

**Cause.** [Skip lists are trimmed](bug-search-finds-next-word.md) after each statement that deletes a document. FTS5 also writes its deletes in mid-statement, when a row id is out of order. And a delete was noticed only by the document's row of sizes or content.

**Fix.** Every statement that writes a table with neither is flushed. No list can be trimmed in mid-statement, so if one turns out to have been wrong then, and a trigger has a full-text search, the statement fails.
The statement's own search isn't counted: `UPDATE … WHERE id IN (search)` is common, and has searched before it deletes.

**Cost.** Such a statement is refused, and ends its transaction. A table with neither sizes nor content gets a segment for each statement.

**Test.** `TestATriggerKeepsNoWrongResultOfASearch` and `TestASearchFollowsDeletesThatLeaveNoOtherTrace`.
