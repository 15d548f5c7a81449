# A foreign key with no unique parent makes migrations hold up all writes

A model found this, in the part `fixes`, while testing other fixes. It is open.

**How it showed.** With 20,000 rows on each side of such a key, an unrelated migration with keys off took a minute, and another member's write waited half of that. The last release refused the migration at once.

**Cause,** by reading. `orphans` runs a correlated query with no index.

**Test.** `known-issues/fixes/mismatch-stalls-writes.py`, which is expected to fail.
