# A founder with no copy had no member id

A model found this, in the part `ops`.

**How it showed.** After `copy drop`, `status` gave an empty member.

**Cause.** With no replica the id came from the record of the join, and a founder never joined.

**Fix.** It comes from the outline.

**Cost.** None.

**Test.** `TestAFounderWithNoCopyKnowsItsMember`.
