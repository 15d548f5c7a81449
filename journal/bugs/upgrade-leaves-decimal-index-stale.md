# After the upgrade, an index on decimal arithmetic gave wrong rows

A model found it, reviewing the fixes to SQL (`rsql`). It compared the deterministic functions of SQLite 3.54 and 3.55 on the real programs.

**How it showed.** A query through an index on `decimal_add(owed, paid)` missed the settled debts. One through an index under `COLLATE decimal` took 0.00001 for more than 0.001.

**Cause.** 3.55 gives `0.00` where 3.54 gave `-0.00`, and compares numbers with an exponent rightly. The indexes held the old results. The earlier comparison had covered 18 expressions, and none of these.

**Fix.** [The scrub](../scrub.md) rebuilds stale indexes. Its first form had three bugs of its own: see [changed-results.md](../changed-results.md).

**Test.** `TestAScrubRebuildsIndexesWhoseFunctionsHaveChanged`.
