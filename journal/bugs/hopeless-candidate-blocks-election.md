# A voter that couldn't win kept another from being elected

A model found this with a random sweep of restores during changes of voters, and a Go test then showed it.

**How it showed.** One of four voters was removed, and the leader was then lost. One of the two that were left had not heard that the change had committed. Half of the time they never elected a leader.

**Cause.** Of two candidates with equal logs, the one whose turn is first ignores the other, so that no vote is split. If that was the one which still needed three votes, it stood for ever, and the term and so the order never changed.

**Fix.** After three attempts, a candidate ignores another only for the time that an attempt takes. Its pauses are longer by then, and the other stands in one.

**Cost.** None.

**Test.** `TestAVoterThatCannotWinLetsAnotherStand`.

## If neither has heard

**This is open.** Nothing is lost. Both then need three votes of four, and the removed device, which did hear, no longer gives one. They go on when the leader returns, or after `recover`.

A proof of the new voters is not enough to apply the change, since it doesn't say which entry made them, and a log may hold an earlier proposal of the same. The fix to try is for the removed device to answer a candidate with the index and term of that entry.

`TestTwoOfThreeVotersGoOnThoughNeitherHeardThatTheFourthHadLeft` shows it, and is expected to fail.
