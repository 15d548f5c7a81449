# One imported orphan blocked every later rebuild

A model found it, testing the journal's own list of open faults.

**How it showed.** An import keeps rows that break a foreign key. Every later transaction with foreign keys off, and every `ALTER COLUMN`, was then refused for that row, whatever table it touched.

**Cause.** The commit checked every key, and had no notion of what had been broken before.

**Fix.** If it finds an orphan, it opens the state on which the transaction began, and compares. Orphans are counted by the values that they refer to, since a rebuild may change row ids, and a table with a new name may stand for any old one.

Refusing orphans at the import would not have helped the strands that hold them, and an export that refers to its members always has them.

**Cost.** A strand with orphans is checked twice in such a commit. A sound one pays nothing.

**Test.** `TestAMigrationAnswersOnlyForItsOwnOrphans`.
