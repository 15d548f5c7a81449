# A voter that was cut off from the leader alone froze its own live queries

A model found this by reading, and a Go test then showed it.

**How it showed.** The path between one voter and the leader was cut. The other two went on committing, and its replica stood still for as long as that lasted.

**Cause.** Only the leader sends a voter entries. [Its subscribers](lagging-voter-freezes-feed.md) go elsewhere, but it had nowhere to go itself.

**Fix.** A voter that is being read or watched, has no leader, and has lacked another's commits for 3 s catches up from that one, as it would if the leader's log no longer reached it. It then goes back to its seat. Running a feed beside Raft would have been quicker, but then two parts would apply entries.

**Cost.** Its replica moves in steps, 4 to 20 s apart. It doesn't vote during one.

**Test.** `TestAVoterThatIsCutOffFromItsLeaderAloneKeepsItsLiveQueriesGoing`.
