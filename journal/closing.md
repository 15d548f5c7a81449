# Closing a history: a recovery is a transaction

## The problem

Three known issues lost acknowledged commits while a majority that held them was alive, and each had a test that showed it:

- [Old voters whose network returned](bugs/returned-voters-acknowledge.md) committed for up to a minute, heard of the recovery, and threw those commits away.
- [A `recover` that a crash had cut short](bugs/interrupted-recover-strikes-later.md) struck whenever its device next started.
- [A former admin's recovery](bugs/disputed-recovery-wins-later.md) took the strand once an earlier release had made that member an admin again.

Reading found a fourth. Voters confirmed a recovery outside the log, and went on committing until they moved.

The cause was one: the program decided by itself which of two histories mattered. Each earlier fix had refined the guess, by asking whether the recovery was running, whether its founder was back, and whether its accuser had been ousted.

## The options

| Option | Why not, or why |
|---|---|
| Make `recover` one atomic step | A laptop that dies just after a successful one does the same harm |
| A fence at the relays | It only narrows the first. Closing it takes a lease, so relays would be trusted, and a LAN would stop in their outage |
| Replay the lost commits | The log holds pages, not SQL, and people will have paid again |
| Voters with later commits never follow | One condition, tried as a prototype. It kept the commits, but both histories then ran on for ever |
| **The recovery is a transaction in the old log, which closes or freezes it** | Kept |

`Close` has a place in the order. A commit before that place is in the recovery or freezes the history, and none comes after it. An admin then sees both and chooses.

## Decisions within the rule

**Who sends it.** The bearer may be a host that the old roster has never heard of. So the recovery and the choice are signed, anyone carries them, and a voter submits them. That also lets a recovery key choose, and an admin choose from either side.

**It takes no position.** Otherwise it would itself be a commit that the recovery lacks, and so would a choice for the next recovery.

**A frozen history refuses, and gives no verdict,** so queued writes wait. It refuses cancellations too, since the recovery may hold the very write that is in doubt. It refuses removals and joins, which are commits that somebody would lose. New seats and a relay's successor still commit, or a freeze could cost the quorum that ends it.
The error is a new code. A device takes `no_quorum` from a leader for its fall, and `doctor` would advise `recover`.

**Following still waits for a majority's saved answer.** The first voter to move may end the quorum before the others have heard that `Close` committed.

**Nobody goes back unasked.** A device on a rejected recovery used to return by itself, unless the accuser was an admin that the recovery had removed. That abandoned acknowledged commits too, and needed lists of ousted admins in the roster, the outline, the membership and the replies. Now every rejection halts the device, and its user chooses. The review added [one exception](#going-back-unasked).

**Choosing the old history closes the recovered one.** Without that, its hosts and newcomers would run on, since they keep no notice and never halt. The same signed choice goes into that log, and is checked there too. So followers return by themselves after an admin's choice, and a thief's only halts them.

**Only the later of two rivals closes the other,** or each could freeze the other.

**A history's name is shown only with the difference,** and `choose` needs it. So a script can't choose unseen, or settle a later fork than it saw.

**The thief.** [A member's device can't tell](recovery-limits.md#a-thief-who-keeps-the-old-majority-running) a thief's rejection from a true one, so the rule alone did not end that issue. Letting every link through would send queued writes to a former admin. Letting a second `join` through would do the same for any program that retries. The refusal now names `join --overrule`, which is the person's word.

## What went wrong on the way

- The plan was to delete about 700 lines. The package lost 815 and gained 1,131, beside 202 in the roster. Finding old voters and counting their answers is needed under any rule, and showing the difference is new.
- After the choice of the old history, its voters ignored the recovered strand's newcomers, as strangers with no valid recovery. A newcomer's true link then did nothing. `TestARecoveryThatIsGivenUpStopsForThoseWhoJoinedIt` found it.
- A device that a false history had removed halted in silence, since a removed device showed no warnings.
- `doctor` on a frozen device told its user to open a link from the recovery. That showed only on the real programs.
- Judging by the applied log alone loses a commit that is in flight. With that check taken out, 2 of the 16 timings of `TestACommitThatRacesARecoveryIsNeverAbandoned` fail.

## What it costs

- Two histories that can't reach each other can still each spend a credit. That is the price of having `recover`.
- An admin must act whenever old voters return with more, and until then their members can't write. Even a dead recovery freezes a working strand. If no admin or recovery key of that history is left, it stays frozen, and can only be read and exported.
- Any commit counts but a voter's new seat, a relay's successor included. So an admin may be asked when no row of the application differs. Voters that hold only later seats follow by themselves, but still save a copy.
- A history that has never had the tenure of the recovery's last commit freezes, even if it holds nothing more. An only voter that comes back from an old backup is such a one.
- A recovery by an earlier release names no tenure, so it always freezes the old history. At first it went by index and term, and a rolled-back only voter could close with a commit that the recovery lacked.
- A recovered history is given up only once one of its own voters reaches most of the old ones.
- Of two admins' recoveries at once, the earlier always freezes.
- A former admin that has committed anything directly, and each member who opened its link, must open the true address. A host that it drew off needs `hosts add`. Both used to go back by themselves.
- A follower that sleeps through the choice of the old history halts, and needs its user, if the recovery's storage is gone by then.
- `histories` copies the whole other history, and needs disk for three more copies while it runs.

## How it was checked

`internal/device/node/choice_test.go` has the rule's tests. The simulator now brings the lost voters back after its recoveries, and chooses either side: 36 of 300 seeds get that far. The fault `recover-and-choose` does so on real processes while they are killed, paused and cut off. The history that will be kept is under load throughout, and writes are queued on the frozen one.
Folders in which each of the three releases had recovered, beside a stopped voter with one more commit, were upgraded together in one run each. All three froze, and came to the chosen history.

## What a review found

A model that wrote none of the above tried to break it. Each find has a test in `internal/device/node/frozen_test.go` that failed first.

| Find | Cause | Fix |
|---|---|---|
| **An acknowledged commit was abandoned unasked, and no copy saved** | Figure 8 of Raft's paper. A leader that nobody had followed recovered from its own entry of term 3. The other two then committed an entry of term 2 at that index. Its index and term were no higher than the recovery's, so the history closed as lossless | A log that passes over the recovery's term proves nothing of its earlier entries, so it freezes |
| **A follower's last copy of a rolled-back commit was overwritten** | [Tenures](tenures.md) were not compared across a recovery | They are |
| The second of two admins who recovered could never choose | The old voters had followed the first, and answered for their old history that their new one was frozen | A voter that has left a history can only reject |
| An old history stayed frozen, and `histories` showed its admins nothing | Only the recovery that froze it could be chosen, and that had made way for a rival | A frozen history is so to every admin's recovery, and the choice carries its own |
| An admin had to choose though nothing was lost | A voter that reboots while another is away takes a new seat, which is a commit | A batch counts its seats, and a recovery may lack those |
| The manual had the admin repeat the other history's writes, which pays twice | The list includes queued writes, which are sent again. This one has no test | The manual says so |

What held: a power cut of all devices at each of 30 moments of `choose`, 20 ms apart, from either side and for either history, with four devices queueing writes on both. In all 120 runs the final count was exact and no device needed its user. The suite keeps 20 of them.
Hosts that the recovery has removed keep a frozen history, and save it if it loses. A follower that halted while the founder slept goes back when that wakes.
By reading, only a present admin's signature freezes or closes a history.

The first load on `recover-and-choose` gave 27 violations in one of four seeds. The fault had admitted two nodes twice, so one load ran on through the audit.

### Two suspicions, both real

The review left two by reading alone. Each has a test in `internal/device/node/fork_test.go` that failed first.

**An only voter that was rolled back unnoticed closed where it should have frozen.** It had used the recovery's indexes and terms again, so an acknowledged commit went to an `abandoned-*` file with nobody asked. The recovery's council now signs its last position and the [tenure](tenures.md) that committed it.
Neither would do alone. Positions are used twice too. And if the rollback lost only elections, the tenure matches, and only the position shows the later commit. Always freezing an only voter needed no new field, but would ask the admin whenever a lost phone turned up.

**The losing one of two opposite choices closed the recovered history,** after the winner had closed the old one, so neither took writes. It took an old voter that passed the signature on, which the program never does. A recovered voter now asks the old voters itself before it submits such a choice.
Their countersignatures would spare that round trip, but the roster would have to verify a chain of another history's councils. A storage device of the recovered history that runs a changed program can still submit the loser, but storage that lies is outside the fault model.

**`choose` could give `unknown_outcome` on a healthy network,** in 59 of 150 runs of `TestTheSecondOfTwoAdminsThatRecoveredCanSettleEveryHistory`. An only voter followed the choice at once, and its answer never counted. The first guess, a race in saving that answer, was wrong: closing it helped nothing. Asking once more (a71e7772) hid it. The voter was waiting for the verdict of its own commit, which never comes once it has moved, so its answer came after the asker had given up. That wait now ends with the move, and the second question is gone.

A further model read these three fixes, and found no fault. Their tests fail without the position, without the tenure, and without the question to the old voters. If the wait doesn't end with the move, 9 runs of 30 fail. None did with a pause between saving the move and switching voters.

### Going back unasked

A removed admin that had recovered without knowing it used to learn of its removal. With the halt it got `no_quorum` for ever, and its outbox never settled.

- A founder that has been its history's only voter holds every commit of it. If its outbox would send them all again, it goes back by itself, and saves a copy. For a removed device that turns `committed` into `rejected` with nobody's word, as the true history never allowed those writes. The price: a thief who rejects a true recovery before its first other commit takes the admin's device back, as in the last release.
- A follower can't know what has committed, such as a thief's removal, so it still halts.
- A halted device that the old voters have removed fails its writes with `removed`. It doesn't record that, which would allow `forget`.

## Tests that changed

| Tests | Change | Why it is as strict |
|---|---|---|
| `TestOldVotersWhoseNetworkReturnsHearOfARecoveryAtOnce`, now `TestOldVotersKeepWhatTheyCommitBeforeTheyHearOfARecovery` | Demands the freeze, and the commit after the choice | It was expected to fail |
| `TestARecoveryThatACrashCutShortCostsNoLaterCommit` | Demands the commit at every crash point. The voters now start ten minutes later | It was expected to fail. Calls that the uncut run had sent were still in the network, and closed the history before it could commit |
| `TestARightThatAnEarlierReleaseGaveBackDoesNotCountForARecovery`, now `…TakesNoCommit` | Demands a freeze | The right still counts, but the demotion is a later commit |
| `TestAMemberFollowsARecoveryThatAThiefDisputes` | Demands the refusal, and then success with `Overrule` | It was expected to fail |
| `TestARecoveryKeepsTheCommitsOf…` a voter that is cut off, and an unknown member; now `TestAVoterThatARecoveryCannotReachIsNamedAndSavesItsCommits` and `TestAMemberThatARecoveryHasNeverHeardOfSavesItsCommits` | Demand the name, and the row in the report | They were expected to fail, at [something impossible](recovery-limits.md) |
| `TestOldVotersThatReturnDoNotUndoATrueRecovery`, `TestTwoAdminsThatRecoverAtOnceEndOnOneHistory`, `TestOldVotersFollowASleepingFounderAtOnceOnlyIfThatLosesNothing`, `TestARestoredFounderThatLeadsDoesNotUndoARecoveryThatRuns`, `TestAWriteInDoubtThatARecoveryKeptIsCommitted`, `TestAStrandThatHasGoneOnIsNotAbandonedForADeadRecovery` | An admin chooses before the same final checks | They demanded that commits be abandoned unasked. A choice fails unless the history is frozen |
| `TestASleeperReturnsFromAnExAdminsRecovery`, `TestADemotedAdminReturnsFromItsOwnRecovery`, `TestAnOldNoticeDoesNotHoldUpANewOne` and `TestAVoterThatOnlyAFalseHistoryMadeAnAdminHaltsIt` (both renamed), `TestARemovedAdminKeepsWhatItCommittedOnItsOwnHistory`, `TestADisputedRecoveryStaysDeadWhenItsFounderIsAnAdminAgain`, `TestARecoveryDoesNotGoOnFromADisputedOneWhoseFounderIsAnAdminAgain`, `TestAVoterThatGoesBackToAnEarlierHistoryVotesThere`, `TestRejectionsOnAFalseHistoryArePutToTheTrueVoters`, `TestARecoveryByARevokedKeyIsUndone`, and the fault `ex-admin` | The device must halt within the old limit, and its user opens the true address before the same final checks | They demanded a return unasked |
| `TestOnlyAMajorityOfTheFormerVotersUndoesARecovery`, now `…HaltsARecovery` | A halt where it demanded a return, and three more cases | The same |
| `TestAHostThatAFalseHistoryAdmitsAgainStillGoesBack` | The host must warn, and goes back when it is enlisted | The same |
| The two tests `…ThatAnEarlierReleaseLeftOn…SettlesItsOutbox` | The user opens the true address | Weaker in one way: such a device says that it is removed, and no longer asks the old voters by itself. Its queued writes wait until then |
| `TestAStolenVoterDoesNotCallBackTheRecoveryThatRemovedIt` | The warning's wording | |
