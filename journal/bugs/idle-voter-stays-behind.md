# A voter stayed behind in an idle strand whose leader had restarted

A model found this, in the part `core`.

**How it showed.** A host that was cut off for ten commits had none of them 25 minutes after its link returned.

**Cause.** Only a leader calls on a voter that lags, and an idle strand elects none after a restart.

**Fix.** The last leader repeats its probe, ever more rarely, for the voters that missed the first. It wakes the strand only if one answers and is behind. Electing a leader at every start was dropped, since that would wake thousands of strands.

**Cost.** While a fellow is away, a restarted host sends up to nine more probes in each strand that it led.

**Test.** `TestAVoterCatchesUpInAnIdleStrandThoughItsLeaderHasRestarted`.
