# A deadline showed as `invalid` through `database/sql`

`strandlab faults` found it, with seed 44003, before any fault had begun. A model traced it.

**How it showed.** `RowsAffected`, asked straight after its statement, said that "the transaction is not known to have committed". The checker knew of nothing to explain that.

**Cause.** The transaction's context ended in between, and `database/sql` rolled it back at once. The error was that for a caller who asks after its own rollback.

**Fix.** If the context had ended by the rollback, the row count and row id give its error. They don't after a commit, whose outcome may be unknown.

**Cost.** None.

**Test.** `TestARowCountThatItsContextCutShortGivesTheContextsError`.
