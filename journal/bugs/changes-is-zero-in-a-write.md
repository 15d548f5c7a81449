# `changes()` was 0 in a transaction's first write

A model found it, testing the clients and connectors (`clients`).

**How it showed.** On one stream, a debit and then a credit `WHERE changes() = 1` lost the credit. `last_insert_rowid()` was 0 after any `UPDATE`.

**Cause.** The refusal spared every write, for the sake of triggers, and took any change for an insert.

**Fix.** A statement that has the call in its own text is refused unless its transaction has had a write, or for the row id an `INSERT`. A trigger still gets 0.

**Cost.** A query of `last_insert_rowid()` after only an `UPDATE` or `DELETE` now fails.

**Test.** `TestAWriteRecallsNothingOfAnEarlierTransaction`.
