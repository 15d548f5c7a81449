# A returning voter was sent one large entry again every second

A model found it, testing the core (`core`).

**How it showed.** On links of 400 kB/s, an entry of 3.5 MB stopped all commits for 94 s, where its bytes needed 9.

**Cause.** While Raft probes a member, each answer to a heartbeat makes it send the same entries, and every copy was queued.

**Fix.** A large append is dropped while the same one is still crossing. Raft sends it again if it was lost. Probing with empty appends would have cost every return a round trip.

**Cost.** A large append that was lost in a busy lane is repeated a heartbeat or two later.

**Test.** `TestALargeEntryCrossesASlowLinkToAReturningVoterOnce`.
