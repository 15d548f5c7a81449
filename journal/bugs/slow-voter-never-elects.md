# Two running voters elected nobody while one had a slow disk

A model found it, testing the core (`core`).

**How it showed.** Each sync of one follower took 0.4 s or more, and the leader died. In about half of the runs every write got `no_quorum` for as long as the disk stayed slow.

**Cause.** A candidate waited under a second for votes, and began another term before the slow vote was on disk. A slow candidate also granted a rival's pre-vote behind its own write, and so deposed itself as it won.

**Fix.** A member gives each term twice the time of its own last write. From the second term in a row that elects nobody it adds a second, which doubles up to 8 s. Failed pre-votes begin no term, so an outage doesn't add to that. A candidate ignores pre-votes while it writes.

**Cost.** An election that fails twice for another cause is tried again a second later. With a slow voter a failover still takes several of its writes: 4 to 14 s with syncs of 1 s. A voter of an earlier release doesn't wait.

**Test.** `TestAVoterWithASlowDiskHelpsToElect`.
