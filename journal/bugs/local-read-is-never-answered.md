# A local read had no limit on its time

A model found this, in the part `stress`.

**How it showed.** A recursive query met a cycle, and its HTTP request was never answered. Nor was a pipeline of 200,000 lone inserts, for minutes.

**Cause.** Only the leader and remote reads had a limit, and a request had no deadline unless it named one.

**Fix.** With no `Strandline-Timeout`, a statement on the device is stopped 25 s into its request, and a pipeline starts no more. Changes of the schema don't count. A deadline on the whole request would have put slow migrations in doubt.

**Cost.** A longer query by HTTP must name its timeout. The command line does so by itself.

**Test.** `TestARequestThatNamesNoTimeoutIsAnsweredAllTheSame`.
