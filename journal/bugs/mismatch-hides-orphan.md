# A mismatched foreign key hid its table's orphans

A model found it, reviewing the rule that a migration answers only for its own orphans (`review-d`). No release had it.

**How it showed.** A table had one sound key, and one whose parent column was not unique. With foreign keys off, a row that broke the sound key committed.

**Cause.** `foreign_key_check` refuses such a table as a whole. The mismatch counted as one old fault, which excused whatever else was wrong with the table.

**Fix.** The orphans of each of that table's keys are counted by query, before and after, as for any broken key. A key whose parent column doesn't exist has no parent for any row.

**Cost.** Two scans of such a table for each key, in a transaction that had foreign keys off.

**Test.** `TestAMismatchedKeyHidesNoOrphan`.
