# A voter that took no commits went on feeding

A model found it, testing the core (`core`).

**How it showed.** Once the strand had outgrown one of three hosts, the live queries and stale reads of a third of the members froze, with no error.

**Cause.** A voter fed for as long as it ran Raft, and answered each check with no news.

**Fix.** A voter that had no room for the last entries that it was sent declines its subscribers. Being full is not enough: if all the voters are, they are still current, and a member that is behind needs one of them.

**Cost.** None.

**Test.** `TestAFullVoterSendsItsSubscribersElsewhere`.
