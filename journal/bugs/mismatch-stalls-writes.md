# A foreign key with no unique parent makes migrations hold up all writes

A model found this, in the part `fixes`, while testing other fixes.

**How it showed.** With 20,000 rows on each side of such a key, an unrelated migration with keys off took a minute, and another member's write waited half of that. The last release refused the migration at once.

**Cause.** `orphans` ran a correlated query, which scans a parent with no index once for each child.

**Fix.** It uses `IN` with a subquery that runs once. The child's value passes through `coalesce`, so that the parent's collation decides as it does for a foreign key. A join would have left the index to the planner's guess.

**Cost.** None. The same migration takes 0.2 s.

**Test.** `TestAKeyWhoseParentHasNoIndexIsCheckedInOnePass`, which doesn't end without the fix.
