# A new voter that lacked its own promotion vouched for the other's backup

A model found this with a random sweep of restores during changes of voters, and a Go test then showed it.

**How it showed.** An only voter acknowledged a write and promoted a second, which received neither. The first was restored from an old backup, and heard from a former voter that they were two. It called the roll, voted again, and a fresh read lacked the write.

**Cause.** The roll assumes that each commit is on a majority of the present voters. One from before the last change is only on a majority of the former ones. From one voter to two, or three to two, that can leave it on one disk. [The other way round](backup-of-last-voter.md) is the same mistake.

**Fix.** A roll vouches for nobody unless some log in it holds the change that made these the voters, and so all before it.

**Cost.** Such a strand needs its original folder back, or `recover`.

**Test.** `TestABackupDoesNotResumeOnTheWordOfAVoterThatLacksItsOwnPromotion`.
