# An endless `CREATE TEMP TABLE … AS` was never answered

A model found this, in the part `apps`.

**How it showed.** An HTTP request had no answer after 45 s, where the query alone is stopped at 25 s.

**Cause.** Every definition was exempt from the limit, and had none of its own.

**Fix.** A temporary one counts like a query. A lasting one gets the leader's two minutes on top. No test waits for those.

**Cost.** A slower device must name a timeout for a longer definition in an interactive transaction.

**Test.** `TestARequestThatNamesNoTimeoutIsAnsweredAllTheSame`.
