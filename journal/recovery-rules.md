# The rules that a recovery keeps

Recovery had been mended three times, a case at a time, and a fourth test found 22 more bugs. Nearly all broke one of six rules that nobody had written down.

1. **`recover` uses or names every device that answers,** whatever history it is on. It never goes on from a history that it can see was given up, without a person's word.
2. **`choose` succeeds only once the losing history can't commit.** Otherwise it says that the choice stands, and that the other history is still open. A closed history gives no fresh read, and can't be chosen.
3. **What a person chooses by is current,** or isn't shown.
4. **A queued write takes effect at most once, as the member who queued it,** in any order of `recover`, `restore`, `undo` and `choose`. Where that can't be known, it doesn't run, and its verdict says so.
5. **A command that fails has changed nothing,** or says what it has changed.
6. **Every kind of device has a way onto the chosen history.**

A clear refusal keeps any of these, provided that the strand has some way to go on. [What a recovery can't know](recovery-limits.md) lists what no rule can reach.

`TestTwoRecoveriesAndTheirChoicesEndInOneHistory` checks rules 2, 4 and 6 on whole nodes, with two recoveries, sleepers and random choices. A separate model would have had to copy the arbiter. Its first 200 seeds found [one more bug](bugs/second-choice-leaves-followers-behind.md), and 400 passed after that.

`TestAQueuedWriteCountsOnceInAnyOrderOfTheWorstDay` checks rule 4 with one recovery, and adds restores, undos, reboots, phones that are put back from backups, devices with no copy and a kept history. Of its first 300 seeds, one found [a bug](bugs/resent-write-rejected-beside-its-rows.md).
