# A host that was away as its strand filled never returned

A model found this, in the part `core`.

**How it showed.** Three hosts had the same quota, and one was down while an admin filled the strand. It then refused its copy as too large, even once all was deleted, and the next restart of another cost the majority.

**Cause.** A leader lets a full strand add a little, and a host takes that from the log. A copy had no such grace.

**Fix.** A host that votes gives a copy the same grace, and an admin's overdraft. One that is joining gives none, since a guest could understate its size.

**Cost.** Such a copy may pass the quota by a tenth of it, but at least 2 MiB and at most 128, and 1 MiB more.

**Test.** `TestAHostThatWasAwayAsItsStrandFilledReturns`.
