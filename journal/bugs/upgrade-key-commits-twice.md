# A keyed request that was repeated across the upgrade paid twice

Found by a model, in the part `operator`.

**How it showed.** A request held a read transaction and then a write. It was sent to the first release, and again to the second. Both paid.

**Cause.** The first release numbered only one-shot writes, and the second every transaction, so the write's key changed.

**Fix.** No numbering can agree with both. If a key has rows but no places, the leader searches all its numbers for the write's digest. A write that finds its own gets that outcome, and any other doesn't run. Two writes with the same statements are told apart by counting them.

**Cost.** A request that an earlier release left half done [can't always be finished](upgrade-cuts-keyed-request.md) by its repeat: the rest is then `invalid`. So is a script that the first release ran statement by statement. The error gives the earlier commit's position.

**Tests.** `TestARequestThatAnEarlierReleaseRanDoesNotCommitAgain`.
