# A few hasty callers got patient ones refused

A model found this, in a review of [overload](../slow-or-full.md#what-a-review-found).

**How it showed.** Beside 32 workers with no deadline, three callers that ran out of time cost the workers writes, in 8 cases of 16.

**Cause.** Any two within 4 s were taken for a flood.

**Fix.** It takes a quarter of the device's callers: at least two, and at most eight.

**Cost.** A true flood is recognized up to six lost callers later.

**Test.** `TestAFewHastyCallersAmongManyAreNoFlood`.
