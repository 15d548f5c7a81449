# A remote read waited for lost calls, and then said `no_quorum`

The simulation found it, in one run of `TestSeeds/15` in about 600. That run left no trace, so a model found the cause by reading, and by a simulation with more remote reads and more loss.

**How it showed.** A remote read failed after 9 s with "no storage member answered the read", while its node made other reads.

**Cause.** The read called each voter once and the leader twice, all in its first three seconds. If those calls or their replies were lost, it only waited. Read indexes are asked for again and again, so the node still had its majority.

**Fix.** A call that has had no reply for 4 s is made again, for up to 9 s. A busy voter has refused a call by then, so an overload draws no more of them. The later steps of a transaction aren't repeated: they already go on in a new session.

In 60 seeds of that simulation, with about 5,500 remote reads, 78 ended so before. Now 5 do, since a repeat can be lost too.

**What failed.** One repeat of each call left 22. Waiting for the repeats' replies as well turned a hung voter's `overloaded` into `no_quorum`, in `TestARemoteReadOnAHungVoterDoesNotDenyTheMajority`.

**Cost.** At most one more call a second to voters that are silent.

**Test.** `TestARemoteReadWhoseCallsWereAllLostAsksAgain`.
