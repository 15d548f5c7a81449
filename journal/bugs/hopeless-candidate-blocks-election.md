# A voter that couldn't win kept another from being elected

A model found this with a random sweep of restores during changes of voters, and a Go test then showed it.

**How it showed.** One of four voters was removed, and the leader was then lost. One of the two that were left had not heard that the change had committed. Half of the time they never elected a leader.

**Cause.** Of two candidates with equal logs, the one whose turn is first ignores the other, so that no vote is split. If that was the one which still needed three votes, it stood for ever, and the term and so the order never changed.

**Fix.** After three attempts, a candidate ignores another only for the time that an attempt takes. Its pauses are longer by then, and the other stands in one.

**Cost.** None.

**Test.** `TestAVoterThatCannotWinLetsAnotherStand`.

## If neither has heard

Both then needed three votes of four, and the removed device, which did hear, no longer gave one. They went on only when the leader returned, or after `recover`.

A proof of the new voters is not enough to apply the change, since it doesn't say which entry made them, and a log may hold an earlier proposal of the same.
So the removed device answers a candidate with the index and term that it has applied. If the candidate's log has that entry, it applies the removal, and nothing more.

`TestTwoOfThreeVotersGoOnThoughNeitherHeardThatTheFourthHadLeft` was expected to fail, and now demands a commit in 15 s.

## If the removed device is gone too

We had written that the two must then wait, since for all that they can know, two voters of four are left. That was wrong: it is true only of Raft's library, which counts a change from when it is applied.
In the Raft thesis a change counts from when it is logged, and two of the three who stay may go on whether or not it has committed. It matters since every replacement of a dead host passes through this state.

| Option | Verdict |
|---|---|
| A joint change, from three voters straight to another three | No better. Until it has ended, an election needs a majority of the old three, of which two are gone |
| Take the dead voter out first | The strand would then have two voters for as long as a copy takes |
| **Count the leaver for any candidate whose log removes it** | Chosen. Three of four with the leaver are two of the three who stay. `internal/commit/consensus/leaver.go` has the argument |

`TestTwoOfThreeVotersGoOnThoughTheFourthHasLeftUnheardAndIsOff` now demands a commit in 15 s. `TestOnlyOnePairGoesOnWhileARemovalFromFourIsUndecided` splits the four in each way.

**That rule alone split a strand, as a review found.** The thesis counts every change from when it is logged, and we did so only for the removal. In a replacement, A, B and D become A, B, C and D, and then A, B and C.
If the removal came straight after the promotion, B could hold the promotion without knowing that it had committed. B and D then elected a leader as two of the first three, while A and C did as two of the last.
`TestTwoOfTheFormerThreeVotersElectNobodyBesideTwoOfTheNextThree` had two leaders in one term, and two committed entries at one index. In a later term, B's would have displaced acknowledged commits.
The first tests had begun with four voters that all knew of each other, and the comparison with the library can't cover a rule that it lacks.

| Option | Verdict |
|---|---|
| Count an inherited promotion from when it is logged too | Sound, but it makes elections wait for a learner, which roll calls assume that they don't |
| Rely on the endorsements, which show that three of four have applied the promotion | Unsound. D has, and still votes for B |
| **Commit an entry under the four before proposing the removal** | Chosen. It is empty, is made only if there is no other, and travels while the endorsements do |

What remains can't be mended. If the leader is lost before it has sent the removal, two of the former three are gone, and they may be merely cut off and still committing.
