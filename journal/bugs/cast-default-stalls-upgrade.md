# A default that casts the time held up writes at the upgrade

A model found it, testing the fixes to the operator's tools. [An earlier fix](upgrade-changes-added-default.md) caused it, and no release has it.

**How it showed.** A table had the common `DEFAULT (cast(unixepoch('subsecond') * 1000 as integer))`, indexes and 2 million rows. Every write waited 22 s after the upgrade.

**Cause.** The leader checked the indexes of any table with a `CAST` in a default. Only that of a literal can be worked out for a row that is older than its column.

**Fix.** It checks only those. The wait is 0.1 s, at no cost.

**Test.** `TestADefaultThatCastsTheTimeHoldsUpNoUpgrade`.
