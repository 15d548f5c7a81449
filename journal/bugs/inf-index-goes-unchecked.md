# An index that took the text `inf` for false went stale unchecked

A model found it, testing the upgrade.

**How it showed.** An index on `NOT x`, `x IS TRUE`, `iif(x, …)` or `WHERE x` was wrong after the upgrade, for rows whose `x` is the text `inf`.

**Cause.** [SQLite 3.55 takes that text for a number](../changed-results.md), which is true. The leader's check looked for arithmetic and casts, but not for tests of truth.

**Fix.** It also checks whatever may test a value's truth. A condition that only compares columns and constants, such as `WHERE deleted IS NULL`, is left out. A second model showed that this at first missed `IN`, brackets and qualified names, so that ordinary partial indexes held up writes for 20 s at 2 million rows.

**Cost.** Writes wait once at the upgrade for each table with such an index, such as `WHERE active`: about 6 s for each million rows.

**Tests.** `TestAScrubRebuildsIndexesThatTookTheTextInfForFalse`, `TestAValueAmongComparisonsIsStillATestOfTruth` and `TestTheUsualPartialIndexesHoldUpNoUpgrade`.
