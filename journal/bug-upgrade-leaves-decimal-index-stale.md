# After the upgrade, an index on decimal arithmetic gave wrong rows

A model found it, reviewing the fixes to SQL (`rsql`). It compared the deterministic functions of SQLite 3.54 and 3.55 on the real programs.

**How it showed.** A query through an index on `decimal_add(owed, paid)` missed the settled debts. One through an index under `COLLATE decimal` took 0.00001 for more than 0.001.

**Cause.** 3.55 gives `0.00` where 3.54 gave `-0.00`, and compares numbers with an exponent rightly. The indexes held the old results. The earlier comparison had covered 18 expressions, and none of these.

**Fix.** [The scrub](scrub.md) rebuilds each index whose definition, or whose table's, has `decimal_add`, `_sub`, `_mul`, `_cmp`, `COLLATE decimal` or `%J`.
Rebuilding every index on an expression would hold up most strands for nothing. The other differences found need input that is no ordinary value: a date such as 31 September with some modifiers, a year below 0 or at the end of 9999, or a hexadecimal JSON5 number of 64 bits.

**Cost.** Writes wait for each rebuild, once. An index of over 16 MiB or a million rows is left to its owner's `REINDEX`, and so is a unique one whose keys are now equal.

**Test.** `TestAScrubRebuildsIndexesWhoseFunctionsHaveChanged` and `TestAScrubPassesOverAnIndexThatItCannotRebuild`.
