# Two sound voters of three waited for each other for good

A model found it, testing the core (`core`).

**How it showed.** One voter was copying from the leader, which died. The third had crashed with the missing commit in its log, unapplied. It needed the copier's vote to apply that, and the copier needed it applied to finish.

**Cause.** A device doesn't vote while it copies, even if its log is sound and it only lags.

**Fix.** Such a device goes back to its seat if the others make no majority and none has applied more than it has. The next leader sends it the log, or tells it to copy again. Going back at any request for a vote would have let a deaf voter interrupt a copy for ever.

**Cost.** A voter polls the others every few seconds while it copies.

**Test.** `TestACopyingVoterVotesIfOnlyThatCanBringItTheCommits`.
