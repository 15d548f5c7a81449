# A new leader gave devices a slow voter's clock

A model found this, in the part `core`.

**How it showed.** One voter was nine minutes slow, and the leader died. Until someone wrote, reads saw a time before their own rows, and a transaction cashed a voucher that had expired.

**Cause.** A leader learned the strand's time only when it first ran a transaction, and until then told devices the earliest of the voters' clocks. [strand-time.md](../strand-time.md) expected that to cost one conflict, but the leader accepts a time up to ten minutes old.

**Fix.** A leader reads the stored time before it first tells anyone.

**Cost.** One query in each tenure.

**Test.** `TestANewLeaderWithASlowFellowShowsNoTimeBeforeTheLastCommit` in `node`.
