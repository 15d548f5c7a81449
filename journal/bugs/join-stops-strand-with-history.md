# With history on, nobody could join after writes had returned over 64 MiB

A model found this, in the part `stress`.

**How it showed.** A join got `unknown_outcome`, and its retries made the leader start over 85 times in two minutes.

**Cause.** A join's batch deletes the kept results of calls that have ended, up to 128 MiB. Its record must take that back, and was too large for an entry.

**Fix.** If over 8 MiB of results are kept and some are due to go, a join that would succeed is undone and held, while they are deleted a batch at a time. Sweeping before judging the join would have let any stranger set it off.

**Cost.** Such a join waits for up to 16 commits. With history on, a join's batch takes an unfinished scrub on by at most 32 MiB.

**Test.** `TestADeviceJoinsAfterWritesHaveReturnedMoreThanARecordHolds`.
