# A lagging voter of an idle strand stayed behind once the leader had gone

A model found this, in the part `voters`.

**How it showed.** A voter missed a commit and came back after the leader had stopped. It never got the commit, which so stayed on one running disk, until somebody used the strand.

**Cause.** It woke and stood for election. The other voter refused it for its shorter log, but had no reason of its own to stand.

**Fix.** A voter that has no leader and refuses a candidate now wants one too. That costs one election. A voter that was only cut off still learns nothing until it is read, since an idle strand is silent.

**Test.** `TestALaggingVoterOfAnIdleStrandCatchesUpThoughTheLeaderIsGone`.
