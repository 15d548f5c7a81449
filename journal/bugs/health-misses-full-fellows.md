# `/health` gave 200 for an idle strand whose other hosts were full

A model found this, in the part `hosts`.

**How it showed.** It stayed so until a payment had been refused.

**Cause.** A full voter says that it votes until it has refused something, so that it can still vouch for reads. The health check read only that.

**Fix.** It also reads whether the fellow is full.

**Cost.** None.

**Test.** `TestHealthCountsFullFellowsOfAnIdleStrandAsDown`.
