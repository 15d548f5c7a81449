# After two recoveries, the first one's lost voters went on committing

A model found it by reading, and a test on the virtual clock bore it out.

**How it showed.** Hosts joined after a second recovery, and its admin slept. The voters that the first had lost returned, and acknowledged writes that the strand would never have.

**Cause.** A voter put only the latest recovery to the voters that it had lost, and none while it had any appeal open.

**Fix.** It puts each recovery in its chain of councils to them, eight at a time, unless its own appeal does so already.

**Cost.** For each earlier recovery, a call a minute from each voter, and one an hour once the latest is 30 days old.

**Test.** `TestVotersThatJoinedAfterTwoRecoveriesTellThoseThatTheFirstLost`.
