# A voter that starts votes only on proof

**Decision:** the proof is the machine's memory, a roll call of all the voters with a saved claim, a new seat, or the operator's word. Marks and stamps only accuse.
`internal/trust/witness/start.go` and `internal/roles/voting/doubt.go` have the safety argument. [Seals](seals.md) have since added a proof for clean stops, so what is said here of reboots now holds for power cuts.

## The problem

A and B commit, B's disk goes back to a snapshot, and A is away. B and C then have the same disks and messages as if nothing had committed and B had merely restarted, so they go on in both runs or in neither.
With three voters, commits that need two and restarts that need two can't survive one rollback. [Marks](disk-states.md) narrowed the window, and two tests showed the loss that was left.

## The options

| | After kills, with one of three away | After a reboot, the same | Unwitnessed rollback | Unwitnessed clone |
|---|---|---|---|---|
| Marks alone, as in the third release | Goes on | Goes on | Lost | Lost |
| A mark before each acknowledgement | It makes the relay a voter. Built later, [for an only voter](receipts.md) | | | |
| A roll call at every start (prototype) | Waits | Waits | Kept | Kept |
| **That, unless the machine's memory answers for the disk** | 1.3 to 1.9 s | Waits, until 2.1 s after the third is back | Kept | Kept |

The times are of real processes on loopback. Before it was built, the rule passed 15 exhaustive searches of a small model, of 176 million states, in which 23 weaker rules each lost a commit. That model, less those weaker rules, is now `internal/lab/reboots`. It missed the first fault below.

The prototype gave the disk a new id at each reboot. Peers keep stamps by disk id, so none could then accuse a disk that was rolled back and rebooted. Each strand would also have had to verify its replica by a fresh read, which wakes it. So the incarnation is a second number, which only seats and claims use.

## What it costs

**Availability.** `go test ./internal/device/node -run TestAvailability -v -days 365` runs real nodes on a virtual clock, with one seed and exponential spells. Every absence is a power cut, nobody runs `vouch`, and each change gets 30 s to settle, which isn't counted. A laptop that only sleeps loses nothing.

| Three voters | Up; down | A majority runs, and the strand works under `--trust-disk` | It works by default |
|---|---|---|---|
| Servers | 30 days; 10 minutes | 100.000% | 100.000% |
| Home machines | 7 days; 8 hours | 99.69% | 98.71% |
| Two servers and a laptop | The laptop: 8 hours; 16 hours | 99.97% | 97.50% |
| A server and two laptops | | 52.5% | 21.8% |
| Laptops | | 27.3% | 7.9% |

So servers pay nothing that a year shows, and part-time voters pay a great deal. `--trust-disk` is still off: with every disk trusted, 18 of 300 simulated runs failed, and their checkers counted 15 breaches of durability.

**A commit.** The slate takes one write of 0.7 µs for each sync. Once every seat has a claim, the voters' messages for one lone commit grow from 737 bytes to 885.
At 6bfae24e each message listed the claims, as it had when they were rare, and that came to 1,440. A message now has their digest, and lists them only for a receiver that has shown another.

**A start.** Three real nodes with 2,000 idle strands, on a machine that was busy with other work. Two runs:

| | Last message after | CPU of each node | Messages of each, in and out | Elections in all |
|---|---|---|---|---|
| All are killed | 2 to 9 s | 2.5 to 6.2 s | 16,000 | 0 |
| All reboot | 4 s; 17 s | 7.8 to 9.3 s | 115,000 to 133,000 | 219; 357 |
| One reboots | 5 s; 7 s | 4.9 s; 6.2 s | 38,000; 45,000 | 37; 62, on that node |

Confirmation itself wakes no strand. The elections were not traced. Voters below their floors would explain them.

**Waiting.** At first each of those strands searched for a majority by itself while the third node was away: 165,000 messages in 30 s, and most of a core. Now one strand at a time looks for a silent voter, which takes 1,200 messages and 6% of a core. `vouch` for all 2,000 takes 3.4 s.

With five voters and one disk full or hung, a rebooted voter has a new seat in 4 to 9 s. With three or four, a new seat needs the same devices as a roll call, so such a disk counts as away.

## What went wrong

- **A removed voter need not be asked,** said the model, since a new leader applies the change before it serves. But Raft's leader first commits an empty entry, under the old voters. So a clone's original and the removed voter made a log of a later term. When the original came back by a roll call, that log won, and a commit was lost in about one run of ten. A superseded log now counts for nothing, and its device copies afresh if it ends in a later term.
- **A voter that had asked for a new seat counted as a lost disk.** With one real loss that made a majority, and 2 of 150 seeds stopped for good. It now answers for its old seat's log, and among fewer than five it doesn't ask.
- **A learner's log set a floor,** with entries that the leader had sent but never synced. A learner can't stand, so nobody could be elected. Its log now counts only if its promotion may have committed. That case needed `vouch` until writes [waited for changes of seats](#found-in-a-second-review). Two voters whose third dies just after their roll call still need it. That [can't be helped](#the-third-voter-dies-just-after-a-roll-call).
- **A new seat took 23 s in one run of ten.** The leader's pings of the node all went to the device's old seat, which nobody answered, so on the simulated network it took the node for dead. A first guess, that the pings only used up the learner's turns, changed nothing. Such a ping is now answered.
- **A host that had deleted the strand blocked every roll call,** though it was running. `strandlab faults` found that on seed 71. It now answers as a lost disk.

### Found in review

A model that wrote none of this read it against the rule. The tests are in `internal/device/node/restart_evidence_test.go`, unless they are named.

- **A former voter with no log confirmed an old disk, and a commit was lost.** A is away while B and C add D and let C go. C deletes the strand or drops its copy, which is no fault. B goes back to before all that, and asks A and C. C passed for one lost disk of three, so A and B went on without D's commits.
  Such a device now answers with the newest council that it knew, which it keeps when it deletes a strand. One that has no such record doesn't answer.
- **A laggard confirmed a fresh read for an ousted original, which missed a commit.** It had saved the clone's claim. But it showed readers only the claims on seats in its replica, and had not yet seen that seat added. A claim now says at which index its seat was in the group.
- **A voter below its floor listed itself as storage,** which the manual takes for repaired. If its disk was known to be old, it also gave no warning.
- **A learner's log set no floor if the voters that held its promotion had left.** It now does if the caller knows that council. Only a table of answers shows this: `TestALearnersLogSetsTheFloorIfItsPromotionIsKnownToHaveCommitted`.
- **An old disk could count past the slate,** if a full disk let other batches ahead of step 3 and a kill followed. A start that proves nothing now takes the old token off the slate. `TestAnOldDiskCannotCountItsWayBackToTrust` sets that state up by hand.

These held. A disk that a claim has accused refuses `vouch` after its own next claim too. In 294 runs with one to four voters, all were killed, all lost power, or one did, at each of 14 message delays into a join or a leaving, and each strand went on.

`strandlab faults` was run on a program that trusts every disk. `unwitnessed-rollback` then broke `durable` within 100 s. `unwitnessed-clone` broke nothing in its two rounds, probably because under load the laggards see the clone's stamps. So it shows that real processes outlast a clone, but not that claims work.
With claims ignored, `TestAnOriginalThatReturnsAfterItsCloneHasCommittedLosesNothing`, `TestACloneAndItsOriginalDoNotCommitWithDifferentVoters` and `TestAnOustedLeaderConfirmsNoRead` each had a fresh read miss a commit, in 5 runs of 5.

Still lost, as the manual says: all three disks going back while the relay loses its marks, and a founder going back to when it voted alone with no relay in reach. Both were run.
The systemd unit's settings and the container recipe were not run: the test machine has no service manager.

### Found in a second review

**A superseded log won within the same term, and a commit was lost** (`TestWritesDuringARemovalGiveAnOriginalNoBetterLog`, 30 runs of 30).
Writes follow a removal into the log, and only the leaver gets them. Later it and the clone's original commit them under the old voters, in a term that the clone and the third voter have used too.
`outranksAll` compares only terms, so the original's longer log counts once it has claimed the seat again. Comparing whole positions would still leave two different entries with one term and index.
A leader now proposes nothing behind a change of seats until it has applied that. The commit was then kept in 40 runs of 40, and the learner's stall ended in as many. Writes pause for one commit at each change.
Comparing whole positions as well was tried, and failed two tests: of two voters, one whose log merely equalled the other's threw it away, and the strand stopped.

**Empty entries did the same, in two ways.** Each lost an acknowledged commit in 10 runs of 10. The clone and the other voter spend some terms electing nobody, and then commit a write. The original wins each of those terms, and its empty entries make the longer log.
Its votes come from a voter whose removal neither knows to have committed (`TestElectionsWithARemovedVoter…`), or from itself alone, if it has not noted that a second voter's promotion committed (`TestElectionsOfAFormerOnlyVoter…`).
The second was found only by writing out the argument for the first one's fix. The root of all these faults is two leaders in one term, and the earlier fixes had only judged the logs that they left.

| Option | Why not |
|---|---|
| A roll call also asks the leaver | Voters are mostly removed because they are dead, so the next reboot would need `vouch` |
| A superseded device always copies afresh | Its position could fall, and it needs a durable note that it has copied, or it does so for ever |
| **A candidate needs a majority of the voters that its log's last change leaves** | Chosen |

A winner holds every commit, and so the last change before the roll call. It therefore needs a voter that has saved the claim. Raft's library goes by the applied configuration, so among an odd number of voters the leaver's vote is dropped, and an only voter applies a promotion before it stands. In every other change the old majority already includes such a voter.
That costs no commit, since a leader applies the change before it serves. But while a removal from three is pending, the leaver can no longer help to give another voter a new seat. A moved or restored one now takes its old seat back, as it would a moment later among two (`TestAVoterCanBeMovedWhileAnothersRemovalIsPending`).

Two smaller flaws were mended with it, each shown by a table and not by a loss. A log that sets no floor no longer proves that the voters hold their own change. And the claim on a live seat is never dropped for being the oldest of 64.

Another model checked the rule by reading, for each number of voters, for a truncated removal and for two changes in one log, and found no fault.
Nor did it in applying a removal on the leaver's word: that names an index and term of the receiver's own log, and a leaver that lied could do more with an append.

**The floor can't be lowered for a learner whose promotion is pending.** This is argued, not run. Had the leader committed the promotion, then the next entry with the learner, and then been rolled back, the roll call's answers would be the same.
So the learner's last entry may be a commit. The fix above ends the stall that was shown, since a learner with a later write knows that it votes.

### A kill before the first mark

In `strandlab faults`, seed 300202, a voter with a damaged disk took a new seat, and all three were killed a second later. No relay had its new lineage's mark, so it called the roll, and the strand waited 90 s for the dead third.

| Option | Verdict |
|---|---|
| File a mark before taking a seat | Not built. A seat would wait for a relay, and one that lost its marks would still stop a killed voter |
| **A start that the slate has proved needs no mark** | Such a kill is no more than a pause, after which a missing mark never counted. A mark that accuses the disk still stops it |

Under `--trust-disk` the slate proves only that the disk is as the last run left it, and that run may have begun on an old one. So there the last run must also have got as far as filing: `TestATrustedDiskWithNoMarkWaitsForTheOthers`.
One case that was caught by luck now passes: a snapshot of a machine's memory, then a restart of the node, and relays that have all lost its marks. Such snapshots are outside the fault model.

`TestKillsLeaveAMajorityWorkingThoughNoRelayHasAMark` failed before in all three of its stories. Two tests demanded the doubt after a mere restart: `TestAMajorityThatHasNeverFiledAMark…` and `TestAnOnlyVoterThatCrashesAsItTakesItsSeatAgain…`. They demand all the same things after a trusted reboot, where only marks decide.

## Two waits that stay

**Two of five reboot while a third is away.** Call the two A and B, and the absent one C. A commit may be on just those three. If the disks of A and B have both gone back, which is a minority, the four that run hold exactly what they would after two plain reboots and no commit. Any rule that lets them go on in the one case loses the commit in the other. The manual said that a majority of the others would do, and now says that most of all must still be voting.

**A trusted disk has no mark at any relay.** This happens when a host was off while its strand changed relays. Letting `--trust-disk` excuse that was considered and left out: `TestATrustedDiskWithNoMarkWaitsForTheOthers` has a rollback that only this wait catches. One `vouch` ends it.
No rule can end only the harmless wait. In one run the host was off since before the move. In another it went on after the move, committed with the absent voter over a direct path, and was put back to the same disk. The host, the voter that runs and the new relay hold the same bytes in both.
A reader refuted that as a proof. The harmful run trusts an old disk, which the manual already excludes. And a missing mark could count only at a relay where the disk has filed before, which keeps that test. It would let a trusted disk pass that went back to before a move, if the new relay had lost its mark, and [has since been built](bugs/trusted-disk-waits-after-relay-move.md).

**A second of five dies while a rebooted one changes its seat.** One voter is away, and the old seat has been removed, so two of four are left. `vouch` has no seat to return to. That lasts about two round trips for each such reboot, and the strand goes on when the absent voters return, or by `recover`. Swapping both seats in one step would end it, but needs joint consensus, in the councils' signatures too: with single steps, a clone on the old seat and two voters are a majority beside the new seat and the other two. That has not been built, and [keeping the old seat](#a-roll-call-of-most) was reverted. `TestVouchingBringsBackAVoterThatIsBetweenTwoSeats` is expected to fail.

### A reader's verdict on five voters

A model that had not written the proof found it sound for any rule that decides at the restart, but no proof that nothing can be done. The four that run can take the absent voter's vote away beforehand. Every commit is then on a voter that didn't reboot.
Done by hand, once each, that gave a commit 0.1 s after the two reboots, against none in 40 s.

That only moves the stop, to where the manual promises none. The whole proof takes two promises: any three of five that run, and have not rebooted, commit; and any two disks may go back.

1. C has been away for as long as you like. Take snapshots of A and B.
2. D and E are paused, and C returns. By the first promise A, B and C commit a write, whatever was done beforehand.
3. C goes away again, A and B go back to their snapshots, and D and E resume. No relay has their later marks, as is allowed among several voters.

The four now hold what they would if C had never returned, and A and B had only rebooted. To go on there is to lose the write here. Taking C's vote away fails step 2.
`TestTwoOfFiveThatRebootTogetherMayHoldACommitWithTheAbsentOne` plays these steps.

### Four and six voters

They wait too, though there every majority has a voter that never stopped. A roll call of just those voters was designed, and not built. By argument alone, it needs two more rules:

- **An absent leader may hold an acknowledgement that the rebooted voter has forgotten,** and count it later. Whoever learns of a claim would have to forget all that the seat had said.
- **The absent voter may not know of the last change.** B, X and D add Y. D has not applied that, and B's vote alone elects it in a late term. B goes back, and X and Y, which never heard of that term, confirm it. The three commit, and D returns with the log that wins. Only D's answer shows the term. So a candidate whose log adds a voter would need a majority of both sets.

Both change how votes are counted, where each earlier change has [lost a commit](#found-in-a-second-review) before it was right. The wait is the lesser harm. `TestAMajorityOfFourOrSixGoesOnThoughSomeOfItHasRebooted` is expected to fail.

### A roll call of most

**This was built in ce928e8a, and reverted, since [it can fork a strand](#what-a-second-reader-broke-in-it).**

Among five, three *steady* voters, which run on proof, meet every majority. So their logs hold every commit, and the rebooted one can take its own seat back. It then never stands between two.
What is in the way is the absent voter, which may hold an acknowledgement or a vote that the caller has forgotten.

| Option | Why not |
|---|---|
| Whoever learns of a claim forgets all that the seat had said | The absent voter would have to obey, and may run an earlier release. Nobody can ask it |
| The three refuse votes to a candidate that lacks their claims | A laggard keeps claims that others have dropped, and could refuse every candidate. It does nothing for acknowledgements |
| Count a pending promotion, as the Raft thesis does, so that the new seat votes sooner | The promotion needs three signatures of four first, which is what the second death prevents |
| Wait in doubt, as fewer than five do | `vouch` would always work, but the strand would have no slack for as long as the first is away |
| **The three pass a fence: they raise their terms far ahead, and only then read their logs** | Tried. To the absent voter that is plain Raft |

The model was given five voters first. These are its states, in searches of one entry, with no change of voters:

| Rule | Bounds | States | Outcome |
|---|---|--:|---|
| The fence | One rollback, one candidacy | 749,247 | Safe |
| | With a clone | 6,028,734 | Safe |
| | Three candidacies by two voters | 3,003,256 | Safe |
| | A clone, and two candidacies by two voters | 3,710,968 | Safe |
| | A delayed message | 3,851,849 | Safe |
| | The same disk goes back twice | 8,008,629 | Safe |
| No fence | | 1,110,377 | The absent leader completes a commit with a forgotten acknowledgement |
| A fence of one term | | 1,476,747 | Two leaders in one term |
| The caller counts as one of three | | 189,123 | A leader lacks a commit |

Two more rules rest on argument alone. A fence that reaches only some voters leaves them far ahead, so a pre-vote from there is followed before it is granted, and the raised terms must lie within one fence of each other. Dropping the second lost nothing in 7.9 million states, and the search without the first ran out of memory. Changes of voters, two disks that go back in turn, and seven voters were not searched: any pending change makes the caller ask for a new seat, as before.

**It costs an election** in each such strand, where a new seat paused writes for two commits. With one disk of five full or hung, the rebooted voter votes after 5.2 s on the virtual clock, nearly all of it the wait for that disk's answer.
A disk that has gone back may repeat the number of a claim which only the absent voter saved. That voter then ignores the seat until its next claim, which costs slack and no commit.

### What a second reader broke in it

The reader, a model, found no fault in the fence while the voters stay the same. But the rest of the design assumes that **every voter has saved a claim**, and here the absent one hasn't. Only voters' messages carry claims, and copies and feeds don't.

1. A is away. A clone of B takes B's seat from C, D and E, while the original is cut off.
2. An admin unseats D and E, which leaves A, B and C.
3. A gets those changes by copying from C, and no Raft message.
4. A and the original, neither of which knows of the claim, elect a leader. So do the clone and C.

On real nodes a fresh read on A then missed an acknowledged commit. That takes one clone and no rollback. The rule against pending changes is no help, since these come afterwards, and the model had none among five. With a new seat, the same copy tells A that the original's is gone. `TestAVoterThatMissesARollCallMakesNoMajorityWithTheOriginalOfAClone` fails on ce928e8a.

Reading found a second gap, which a first try did not reproduce: two clones that call at once may each count the other's original as steady.

A repair would put claims in the log, so that no change of voters can be learned without them, or have the caller take a new seat before any such change. Either needs a model with changes among five. The gain was two round trips in which `vouch` can't help, and only where all three run this release, so it was not tried.

### Half of four can commit

The same roll call was meant to end the wait of four and six, with two and three steady voters. The design above says that every majority has one of those. **That is false.** Among an even number, a candidate whose log removes a voter needs only a majority of those who stay.
So A and B can commit a removal that C and D never got, and go on alone. If B then goes back and A is away, the three that run have no trace of it in their logs. `TestOneOfFourThatRebootsMayHoldACommitWithTheAbsentOneAlone` plays that on real nodes. The model lacks this rule of elections, and would have passed the change.

The steady voters do hold the commit that asked for the removal, so they could refuse while their roster wants one. But that wish can be withdrawn while the removal is on its way. Their signature of the next council would be proof, if they saved it, which they don't.
And the absent voter may still think that there are three, and be elected by the caller's forgotten vote. That is ruled out only if the caller's disk holds an entry from after the promotion. So three rules are needed, and a model that has rosters and that election. It was not built.

### The third voter dies just after a roll call

Fetching its log would not end that wait. Unless it has proof of its disk and led that term, an entry that only it holds may have committed with a disk that has gone back. So nobody may go on until that entry has crossed the network. A voter that dies before then leaves the two as if it had died before it answered, which is [the first case](#the-problem).
The strand is woken as soon as the roll call ends, so fetching would shorten the exposed time by one election. `TestVotersThatNeverGotTheBestLogGoOnAtTheirOperatorsWord` shows the wait.

## Tests that changed

`crash()` in `internal/device/node` is a power cut, and now clears the memory. `killProcess()` loses the same unsynced writes and keeps it. No rig sets `--trust-disk`.

| Test | Change, and why |
|---|---|
| `TestWithoutAMajorityCommitsAreRefused…`, `TestACopyingVoterVotes…`, `TestAVoterThatTookADonorsLog…`, `TestNoFailedCallCostsALaggingVoter…`, `TestACheckpointThatCannotFit…`, `TestAnOrdinaryRestartNeedsOnlyAMajority…`, `TestARestoredFounderThatLeads…`, `TestAWriteInDoubtThatARecoveryKept…`, and the helpers `recoverWithFollower` and `rollBackUnwitnessed` | A voter that must vote while another is away is killed, where it lost power. `TestWhichRestartsNeedAVoterThatIsAway` demands the wait |
| `TestAHostKilledAtAnyStep…`, `TestAVoterDoesNotAnswerAnOriginal…`, `TestNodeClosesCleanlyOnAFullDisk` | The disk comes with the memory of its time |
| `TestARollbackThatNobodySaw…` | It demanded the loss, to test what follows. The memory now goes back too, which is outside the fault model |
| `TestAVoterWaitsForTheRelay…` | The warning must name the voter that is awaited |
| The two tests of three voters in `unwitnessed_test.go`, `TestAnOnlyDeviceThatWasMoved…`, `TestALateMarkTells…` | They were expected to fail, and now demand the fix. The script for a move just before the first upgrade passed with `vouch`, and is deleted |
| `TestWhenACopyMayStandIn…` | Four rows about peers that ignore claims are gone. No roll call passes without the claim now, which `TestAClaimHoldsOnlyIf…` checks |
| The simulator's rollbacks, and `unwitnessed-rollback` | They no longer wait for a mark or for calm commits, and the relays may go back too |
| The simulator's demand that a harmed voter takes a new seat | A new claim in a roll call also passes. It always could happen, but floors have made it common |
| `strandlab faults`, where a voter sleeps until its removal has committed | A voter that says that it waits for the sleeper is vouched for |

These were each taken out, and a test failed: the token, the count, the announced token, the ousting of claims, pending changes, the superseded log, the wake below a floor, and quiet waiting. Leaving out the slate's write in step 4 fails none, since step 2 has already stored the count that the start found.
