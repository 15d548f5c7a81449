# Adding a host again after a recovery said that it didn't answer

A model found this, in the operator's tools.

**How it showed.** Three hosts were lost, and one returned after the recovery. `hosts add` failed as `no_quorum` after 18 s, though the host then voted.

**Cause.** Before it follows a recovery, a host waits 6 s for the old voters. Each attempt started that afresh, and lasted just as long.

**Fix.** The second attempt lasts 14 s.

**Cost.** A host that is really away is given up after 26 s.

**Test.** `TestAHostIsAddedAgainThoughItFirstWaitsForTheLostVoters`.
