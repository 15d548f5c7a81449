# A phone of the second release misread a rebuilt index

A model found it, testing the upgrade from the second release on the real programs.

**How it showed.** Once the leader had been upgraded, a phone's query through an index on `decimal_add(owed, paid)` missed the settled debts.

**Cause.** The phone looked for `-0.00`, and SQLite 3.55 had written `0.00`.

**Fix.** `decimal_add`, `decimal_sub`, `decimal_mul` and `decimal_sum` give zero the sign that 3.54 gave it. Their indexes, stored columns and checks then mean the same in every release, and need no rebuilding. In 6,000 random calls on both programs, no result of the second release differs.

**Cost.** An export's index on such a zero needs `REINDEX` in SQLite 3.55. An import gets that by itself.

**Test.** `TestDecimalArithmeticGivesZeroTheSignThatStoredDataHas`.

**Still open** for [the results that 3.55 has corrected](../changed-results.md).
