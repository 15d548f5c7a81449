# With one voter dead and one on a full disk, writes hung and ended in doubt

A model found it, testing the core (`core`).

**How it showed.** Each write took 15 s and gave `unknown_outcome`, for as long as the outage lasted.

**Cause.** In its answer to a probe, a voter counted itself out if its quota was full, but not if its disk was. So devices saw a majority that could commit nothing.

**Fix.** A voter that had no room for the last entries that it was sent counts itself out. Doing so whenever the disk is full would have turned an only voter's `disk_full` into `no_quorum`.

**Cost.** Fresh reads also fail in that state, as they do beside a full quota. If the disk filled while the strand was idle, the first write still ends in doubt.

**Test.** `TestAVoterWithAFullDiskIsNoPartOfAMajority`.
