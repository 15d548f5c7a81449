# An old voter that returned warned of commits that it never had

A model found it by reading, and a test then showed it.

**How it showed.** Lost voters came back, elected a leader, and followed the recovery. Each saved an `abandoned-*` file, and told its user to repeat the lost commits. There were none.

**Cause.** A replica was judged by its log index, which an election raises too.

**Fix.** It is judged by the index of its last commit, as far back as its log shows that.

**Cost.** None.

**Test.** `TestOldVotersThatHaveOnlyHeldAnElectionAbandonNothing`.
