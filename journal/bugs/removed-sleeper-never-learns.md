# A device that was removed in its sleep never heard of it

Models found this in the parts `rules` and `offline` (`removed-sleeper-never-hears`).

**How it showed.** The voters were replaced after the removal. The device's queued write got no verdict, and it could neither leave nor forget the strand.

**Cause.** A removal drops the discovery keys that only removed devices know, so nobody published under any key that it had.

**Fix.** It finds the voters under the [secret of last resort](../last-resort.md), and they tell it. Keeping its key for some weeks would only have moved the limit.

**Cost.** An ex-member can learn who stores the strand for as long as it has a working pass. That record names no relay, so it learns no new pass.

**Test.** `TestARemovedSleeperLearnsOfItFromLaterVoters` in `node`.
