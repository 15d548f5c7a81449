# A search in the transaction that deleted found rows that lacked its word

A model found it, testing the clients and connectors (`clients`).

**How it showed.** A `DELETE` by search took 16 documents that didn't match: in a trigger that had just deleted from the index, and in a later statement if the table had `columnsize=0` and no content of its own.

**Cause.** [Skip lists were trimmed](search-finds-next-word.md) only between statements, and only after a delete that left a trace in the table of sizes or content.

**Fix.** We first flushed after more statements, and refused one whose trigger had searched a wrong list. That still missed a search in `SET` or `RETURNING`. SQLite 3.55 reads such lists rightly, old ones too, so all the trimming is gone.

**Cost.** None. A delete no longer causes a flush.

**Test.** `TestATriggerKeepsNoWrongResultOfASearch`, `TestASearchFollowsDeletesThatLeaveNoOtherTrace` and `TestOldSkipListsGiveNoWrongRow`.
