# An old orphan excused a new one under another key

A model found it by reading.

**How it showed.** A row's missing payer could become its missing payee, with foreign keys off.

**Cause.** Old orphans were known by their two tables and their value.

**Fix.** They are known by the child's columns too. A key with new columns inherits only from one that its table no longer has, as after `RENAME COLUMN`.

**Cost.** A migration that swaps the names of two keys' columns is refused while they have orphans.

**Test.** `TestAnOrphansValueCannotMoveToAnotherKey`.
