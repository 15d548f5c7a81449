# Changed tests, judged

These verdicts are a model's, which wrote none of the changes. For each it asked why the test changed, whether the old one was wrong, and whether the new one catches what the old one did.
A verdict that names no run or planted bug comes from reading. [fault-testing.md](fault-testing.md#earlier-changes-to-tests-read-again) has an earlier reading.

## Less strict, and restored

| Change | Why it was made | What it let pass | Now |
|---|---|---|---|
| a08520a: an optimistic look may be labelled fresh | A fault run failed | [The bug](bugs/optimistic-labelled-fresh.md) that the run had found. The old check was right | The check is back, and the product is fixed |
| b212f06: an audit starts again if the ledger grew | A payment in doubt may commit while replicas are read, so the old one was wrong | Every violation of the first reading. A missing acknowledged payment, a wrong balance and a replica in another order were planted, and all passed | Each reading must be an earlier state of the final ledger, with every acknowledged payment: `TestALatePaymentExcusesOnlyWhatItExplains` |
| f783deb: the relay's cap is lifted for `overload`'s audit | The backlog takes many minutes under the cap | A relay that stays stuck, since lifting the cap restarts it | Payments must get through before the restart. That replicas converge under the cap is still unchecked |
| a08520a: `queueLarge` commits its table first | A restored disk may lose the write that made it, so the old one was wrong | If that commit failed, as in any outage, nothing was queued | It always queues, and makes the table before reading. Since 87493aa a payment that committed without its value fails too |
| a08520a: a guest with no copy counts as having dropped one | The new check on where a transaction ran needs to know | Any lost reply or internal error that says "closed", for the guest's whole life | It has an effect of its own, which since 87493aa only the check on where a transaction ran heeds. It no longer excuses `no_quorum` |
| 0a6709a: the canary goes in small writes | A large write lies sealed in the log, so the search could miss it. The old one was wrong | A leak that only large writes have | It goes both ways |
| 7f6dc49: `TestOneWriteDoesNotTakeAHostFarPastItsQuota` writes 6 MB, not 12 | Time under the race detector | The larger write, in plain runs too | 12 MB, except under the race detector |
| 5f30a09: `TestBulkYieldsOnUnknownLinks` leaves headers out of the link | Two cases missed four fifths | A fall to 74% in the other three, which carry 86% or more | Those have the old bound. **The two, at 75% and 79%, keep the lower one**: see below |
| 1359afe: `TestALargeEntryReachesACurrentFollowerByTheFeed` begins with an unchecked write | A first large write is now staged, so the old form finds no large entry | Catch-up for that first write | It too must come by the feed |
| 754d397: `TestARestoreTrimsOldSkipLists` went with the trimming | SQLite 3.55 reads old lists rightly | A wrong search after restoring an old file, and restoring one by patches | `TestAnOlderExportIsMendedAsItIsRestored` does both |
| a89d321: the phone subscribes before it is emptied | The old form waits for a ticket that only a feed brings. It fails 55 runs of 60 | A new link that fails for a phone emptied sooner | `TestANewLinkBringsBackAPhoneThatWasEmptiedAsItFollowedARecovery` has the old timing, and passes |
| a215e81: `snapshot_expired` is excused midway through a first request, during `drop-copy` | A wrong guess at why a run had failed. The manual does let a drop end a transaction that has had a result | A transaction that a fetch ends, or that needlessly gives up on a storage member | The excuse is gone, since no record has needed it. Without it, 44 drops under 240,000 requests were clean. If a run ever fails so, see first whether a statement of that request had a result |
| a7ae77f: the simulation accepts `invite_expired` for a link made during a long jump of a clock | An only voter with no relay can't tell that link from one that ran out, so the old check was wrong there. The manual gained the exception in the same commit | The same refusal when the slow clock was that of a device that doesn't vote | Only a storage device's clock excuses it. It still does so where a strand that began with one voter has more |
| 8880ce3 deleted `heavy_test.go` | By accident | Three tests of large writes and full disks | They are back, and pass unchanged |
| 1f1310a: the test of unsaved pages counts page files | A short disk now saves pages at once, and the old test's disk forgot them, so it was wrong | It passed with unsaved pages left out of the count | A second case puts the checkpoints off, and fails without the count |
| 3a53bc8: `TestEachWriteOfARequestCommitsOnceAndAWithdrawalEndsThemAll` skips its last write inside a transaction | A write skipped outside one [now has an outcome](bugs/skipped-step-commits-in-repeat.md), so the old form gets `invalid` and no longer shows what a withdrawal does | It no longer showed that a withdrawal ends a write outside a transaction | `TestAWithdrawalEndsAWriteThatARepeatWouldRunAlone` does. Both fail if the withdrawal's seal is ignored |
| 363c95e: the checker judges a rejection for order apart from one for credit | It took every rejection for a want of credit | An out-of-order rejection of a write that was queued after its device had caught up, which the manual forbids | That is a breach if a stale read had shown the earlier commit. A device with no copy has no such reads, and is still excused. The new rule has had no second judge |
| 7bf3df69: a user opens the true address in `TestAFormerOnlyVoterCannotConfirmItsOwnRecovery`, `TestARemovedAdminThatRecoversAfterATrueRecoveryLearnsOfItsRemoval` and `TestARemovedAdminThatRecoveredSettlesItsOutbox` | Every rejection halted a device | A removed admin that never learns so, though it holds nothing but queued writes | All three are as they were, and [the product is fixed](closing.md#going-back-unasked) |

## Less strict, and left so

| Change | Verdict |
|---|---|
| 7bf3df69: a user opens the true address in the two tests `…ThatAnEarlierReleaseLeftOn…SettlesItsOutbox` | Weaker. Until then such a device says that it is removed, but its outbox keeps the false history's verdicts and its later writes wait. It takes a folder that a release before 81810f18 left so, and that 81810f18 never mended |
| d107e82: two tests of a stolen voter gain the users' `join` | They no longer demand that members carry on unaided, which [the design](consent.md#a-contest) gave up on purpose. Two planted calls back to the thief fail both. They now also demand the halt before the `join`, which could have hidden a device that went on |
| The script `ex-admin-removes-voter` was deleted | **It still exits with 1.** The false acknowledgement is gone, but the phone halts on the false history where the script wants it back unaided. That is the same choice, and `contest_test.go` fails if the halt is taken out |
| a08520a: `evict` mends the link if the host's own write awaits a verdict | The old one contradicted the promise that no queued write is lost. The rig demands the refusal and the write, and `TestAHostEvictsAStrandWithOrWithoutItsMajority` covers the rest. The manual gained the exception in the same commit |
| 299214f: two crowd tests have a queue for each phone | On the single queue they still fail, 6 and 3 runs of 160, on the share of seats and the order of finishing. That link is less even than the mesh, and the new one more so. No test has the mesh's own unevenness. They can't be restored by a small change: on one queue a phone's share is its credit, which it steers by its own round trips alone, so nothing evens the shares out. [Seven changes to the credit](storm.md) left failures or broke other tests. It would take a donor that schedules replies, which the mesh already does beneath it |
| 5f30a09: the two cases of `TestBulkYieldsOnUnknownLinks` with the most in flight | They miss four fifths only by their start. Bulk has 31% and 64% of the 10 Mbit link in the first two sixths of the run, and 28% and 81% of the 100 Mbit one. After that it has 87 to 90%, of the 92% that headers leave. It starts from 8 packets, stops doubling at 3 ms of queue, and then adds at most 6 ms a round. Those rules keep the echo within this test's other limit, and [quicker growth](congestion.md#several-transfers-on-one-link) delayed it by 147 ms on the first of these links |
| 15f6454: two tests of the doze wait 10 s longer | The doze was doubled on purpose, and the manual says so. Both wait just 1 s past its longest |
| 9662f80: three packets a payment on a lossy link, not two | A lone packet is now sent twice on purpose, and it takes 2.6. The limit on the wait fell from 250 to 180 ms |
| `storm`'s phones repeat a refused first payment | A refusal within 5 s is promised, so one can't be forbidden. They are counted as `first_refusals`, which nothing bounds |
| The last full-size runs have no tenfold phase, and two audits of `overload` were cut off | Runs, not tests. They show less, and were not repeated |
| `staysIn` and `native.test.js` lose the case of a write that is prepared after a failed `exec` | Refusing it also [refused correct programs](bugs/libsql-cached-statement-wedges.md). It is a known issue again, with `TestAStatementPreparedAfterAFailedCallStaysInItsTransaction`. This account is that of the change's author |
| The checker's `Dismissed` excuses `not_found` on a host that is being removed | The old rule is wrong now that such a host deletes the strand. The excuse covers that host alone, but begins with the request, so a deletion before the removal's commit would pass. `TestAHostThatHasOnlyLostItsVoteKeepsItsCopy` covers that |
| e0c0e333: the simulator's relay tells the time | No check changed, and real relays do so. But the simulator no longer meets a link that one clock timed, which only two directed tests now cover. [Ordinary links](link-clocks.md) are not refused |

## As strict, or stricter

| Change | Verdict |
|---|---|
| 7bf3df69: [the other tests of recovery](closing.md#tests-that-changed) gain an admin's choice, or a halt and the user's return | Sound: each demanded that a commit be abandoned unasked, or a move that a thief could cause. Their final checks are unchanged, and the freeze or halt is now demanded too |
| 7bf3df69: six expected failures of recovery become ordinary tests | Four demand their fixes. The other two demanded the impossible, and now demand the saved row, which is all that the manual promises |
| The checker accepts `frozen` only while `recover-and-choose` has frozen that node, and never as a queued write's verdict | Stricter: it accepted that code anywhere. It still excused a read, which a frozen history must answer, and now doesn't. The excuse lasts until the losers have saved their copies, a little past the choice |
| `recover-and-choose` loads the history that will be kept, and queues writes on the frozen one | Stricter: every earlier check and limit stays. The recovered history has no load when it loses, so only `TestAChoiceOutlastsAPowerCutAtAnyMoment` covers writes there during the choice |
| d262207: `TestALearnersOutdatedClaimStopsNoLeader` gives the leader the later claim | The old set-up had a claim that no later one replaced, which must oust. The new one fails if claims aren't passed on. Nothing tested that a voter ignores an original, and now a test does |
| 1987a76: a moved only voter goes on once it reaches all its relays, not one | The old form demanded [a way to lose a commit](bugs/backup-passes-for-move.md). The new one also demands a refusal at each step, and fails without the fix |
| 8880ce3: the checkpoint's short disk is on one voter of three | An only voter now rightly refuses that write. Each commit still needs the short disk, and it fails if a checkpoint that can't fit is begun |
| 91a0740: `device.id` joins the unreadable files. 847339b: the hanging read runs on the real clock | One more case, and the same fault shown with less waiting |
| 38ac5a9: `TestATransactionOpensNoSnapshotOnAVoterOnceACopyIsBegun` expects a read, not an error | The error was a needless refusal. With the guard taken out, the new form fails |
| 87493aa: a guest with no copy gets no excuse, `queueLarge` reads by its payment, and a recovery names no lost voter | Stricter. The table of parcels holds one row, so a later parcel can't hide a wrong value that the old query would have seen |
| 83220d1: `commitWithoutParts` sends by a helper | No assertion changed. Its repeats now have new ids, and still commit once by their key |
| 56c399a: the lab's clients await ids that end in `-unrecorded` | No device can list what its disk never took. Other ids must still be listed, and these must get a true verdict |
| a08520a: refusals are judged by the node's other answers; a look on a voter must have been asked for; `driverPeek` is held to a fresh read; `ex-admin` must read the outbox, and its rejections bind; CI runs the long faults | All stricter |
| a08520a: the simulation hides a voter from the reader | It changes every seed's history. Two older planted bugs are caught by 19 and 32 seeds of 100, against 12 and 34 |
| 754d397: `TestNothingSurvivesACommit` inserts no row, where it deleted none | `last_insert_rowid()` now fails after a delete. `TestAWriteRecallsNothingOfAnEarlierTransaction` has that, and `changes()` after a write of no row |
| `TestOldPagesAreClearedOfDeletedRows` demands the fix, on other rows | SQLite 3.55 leaves nothing of the old rows to clear. Leaving out either of the two clearings fails it |
| The tests of old skip lists, and of a search in a trigger | They demand the right rows, where they expected a fault or a refusal |
| 6b26a04: the tests of settings in `api` and the clients | Three scripts that were taken are now refused, since a later call lost the setting. Each has a form that is taken |
| 6b26a04: a JavaScript test is no longer a to-do | Stricter |
| 85835db, 2dc5885: the seeded histories of finding the voters | More kinds of fault and less time, but six relays and fewer killed at the end. With five and the old odds it passes too |
| f579053: one roll for the kind of tampering | The odds hardly move, and the old form passes too |
| `TestKeysDoNotOutgrowFullHosts` leaves the padded rows alone | Changing those may need a page, which a full strand rightly refuses |
| Tests of full hosts and large writes are thinned or left out under the race detector | Plain runs have them whole |
| 38ac5a9: the test of a returning voter reads its id once | It ends a race in the test |
| fe39656: `TestRestart` runs alone | The same assertions. The cause is inferred |
| Faults on a side strand take no lock | More faults overlap |
| `TestOnlySmallMessagesShareASlot`, the metered copy, and stale reads in `touched-files` and `drop-copy` | Restored earlier, and still so |
| The mesh's tests, through 49 commits | Only changed limits and waits, and the names of deleted tests, were read. No loosening was found beyond those here and in the earlier reading. Of 29 names that are gone, most tested parts of the old transport; those of forged ends, full relays, draining and strangers have successors |
| 03d0708: an eviction that would end a majority is refused once | A change in the product, with a new test. No old test changed |
| d3cc55c, 37b4520: the tests of a crowded third relay and of a longer path demand their fixes | The same set-up and limits, inverted |
| c3e02d1: `TestRowsSurviveInALogThatIsFarBack` demands its fix | The same helper, inverted. The new name is the true one, since that helper's leader has the entry. `TestRowsSurviveALeaderThatHasNoLogOfThem` has the other case |
| cf90cdc: `TestAWriteWhoseResultsAreGoneIsSaidToHaveCommitted` writes until the log is trimmed | The old set-up no longer loses the results. The assertions are the same, and fail if they are never lost |
| 0e000e3, e148052: one voter as well as three, and more cases | Stricter |
| New arguments and stubs in some 25 files, and new cases added to old files | No assertion changed |
| 41 other scripts were deleted from `known-issues/` | Each exits with 0 |
| bf57b22: `TestWithoutAMajority` wants one error in a chain, and the rest skipped | The old one demanded what ends a program that uses `@libsql/client`. The new one has a longer chain and a keyed case, which fails if the skipped steps are taken for decided |
| 73c2e30: the scrub's row is longer | It also demands that every index was checked, and none left stale. It fails without that check |
| 7c2bac3: `TestAScrubPassesOverAnIndexThatItCannotRebuild` is replaced by two | The old one demanded the fault. The new ones fail with the old limit on size, if sound indexes are rebuilt, and if a write may use a stale one |
| 4e40483: the test of a compound `INSERT` demands its fix | The same case, inverted, and more |
| `TestAWriteIsDescribedByTheLatestSchema` replaced a test that was to hold a replica back | It passed without its fix. It now fails |
| 6bec517: `TestASlowServerGivesUpTheLead` demands its fix | The same set-up and limit, inverted. It fails without the fix. The limit of no election in `sim --pulses` is unchanged; only the sentence about it was narrowed, rightly |
| 86a454a: `TestPagesThatOtherStrandsHaveYetToSaveCountAgainstTheDisk` gains a case with late checkpoints | Stricter, with the same sizes and limits. The strands are now all made first. With unsaved pages left out of the count, only the new case fails |
| 26b6018: `TestVotersThatRestartOnFullDisksAreNoMajorityForAWrite` wants `disk_full`, not `no_quorum` | The old one demanded a misleading code, since all three voters answer. The write must still be refused and leave no entry. It fails if the code is `no_quorum` again |
| 3219961: `TestDecodingAWriteTakesLessMemoryThanItsPages` demands its fix | Inverted, with the same size and bound. It measures `Stream`, since `Decode` still holds every page, and also checks the pages and their sum. It fails if old pages are kept. `TestAHeavyEntryGoesStraightToTheDisk` shows that a replica streams, and the case of a short disk is still a known issue |
| 731ecc1: `TestAnExportDeletesWhatAKilledOneLeftAndSparesOneThatRuns` is built for Windows too | Only its build tag went. It fails if the lock is ignored, and if nothing is deleted. It was not run on Windows for this verdict |
| Four names of tests are gone since fa10517 | Each has a successor, judged here under 1987a76, 7c2bac3, 6bec517 and 0f2f906. No file of tests has been lost since 4874e27 |
| 0f2f906: an eviction that would end a majority takes force, where it was refused once | Stricter: three repeats must be refused and leave the strand working, and force must delete. Three other tests only gained the argument |
| 0f2f906: the lab's `evict` forces an eviction that is `forbidden` | The old one forced it by repeating. Neither checks that a refusal was needed, which `TestAHostEvictsAStrandWithOrWithoutItsMajority` does |
| efbdf4e: `guestOfItsOwn` waits until the host is the only voter | The old wait could end too early, but that was also the only way into the case that the commit fixes, so nothing failed without the fix. `TestAnOnlyStorageDeviceThatHasYetToVoteIsNotEvicted` does |
| cb97927: `TestStrandsThatGrowAtOnceShareAHostsRoom` demands its fix | Inverted, and one write must commit. It fails if nothing is granted |
| 8880ce3: the checkpoint that can't fit is on one voter of three | An only voter now refuses that write. Each later commit needs the short disk, and the test fails with the checkpoint's guard taken out. The commit also deleted `heavy_test.go` by mistake, which is restored |
| `TestEveryWayMatchesSerialSQLite` lets an uncommitted transaction show a later id of a tag | [Ids in advance](bugs/decline-on-id-in-advance.md) are given for any such table, but its reference knew only of sales, so 4 seeds of 600 failed. It used to excuse every fresh transaction at its stamp, and now only one that was given such an id. Of 600 more seeds, 4 met the case and all passed. This verdict is that of the change's author |
| c4f03a7: `TestAFailedScriptKeepsWhatCameBeforeItsFailure` gains a script that ends in queries | Stricter. The old cases and assertions are unchanged. The new one demands the same kept start, which is lost if the last query takes the blame |
| a189d80: `TestTheNativeClientIsToldOfATransactionThatItsCloseUndoes` gains a batch with a failing statement | Stricter. The new batch has a stream of its own, and must get the refusal that the statement's error used to hide. The balances are now read after both batches, but the second can't undo a debit that the first leaked |
| 2334f7a: `restored-disk` runs `join` if the backup is older than the recovery | The old fault was wrong: it waited for a device to follow without [consent](consent.md). The new one adds only that step, and draws the same random numbers. At its judge's request the step now runs within the 90 s to be whole, and takes the address from a voter. A second judge found that form (f0f84d9) as strict: the `join` is left out for a newer backup, and a `join` that fails is a violation. 29 restores among 4 recoveries were clean |
| 82dd9da: `TestATransactionThatHasShownNothingOutlastsItsCopy` lets a transaction outlast a drop after `Stamp` | The old assertion demanded the cause of the fault, since the HTTP interface calls `Stamp` before each statement. The same refusal is now demanded after `Describe`. The promise is narrower, as the comment on `Stamp` says: a stamp taken before the first statement may change. A result's stamp is taken afterwards. This test and `TestAnUpdateBeginsAgainAfterEachDrop` fail without the fix |
| e087a5a: `TestTheNativeClientIsRidOfAnExpiredBaton` takes the error from the step, not the response | As strict. It demands the same code, no baton and the same balances |
| e087a5a, dc6c294, 77312e4: four expected failures demand their fixes | Sound. They are `TestTheNativeClientStaysInAWholeTransactionThatFailed`, `TestTheNativeClientStaysInATransactionBegunWithARollback`, `TestATriggerMayPruneAParentWithoutRowIDsUnderOrReplace` and `TestAScriptThatWritesOnAfterBreakingADeferredKeyKeepsItsStart`. What is left of each fault has a narrower expected failure. The first two lost a case after this verdict, as listed above |
| 61d5d7c: the 1 s case of the new `TestVotersWhoseDisksAreAllSlowSettleOnALeader` | It passes without the fix, so it only guards. The cases of 2 s and 3.5 s fail without it |
| c283b8e: two tests of withdrawal abandon a transaction where they rolled it back | They used the fault to leave places free. Their final assertions are the same, and the first checks its `COMMIT` step in place of the `ROLLBACK` that it no longer sends |
| 7e93bc6: five tests force their evictions, and one expected failure demands its fix | Right: those evictions are now refused without force. The inverted test fails without the fix |
| 516fbbf: the test of a late leaving demands its fix | Stricter. Its cases of 8 s and 14 s fail without the fix |
| 2783cb4, 5b3b8df, 1764a29: the checker loses an excuse, two tests of stale indexes are mended, and a skip is narrowed | Stricter. The first was judged by reading. The others fail with their fixes taken out |
| 5332ad2: `TestAReplicaThatARolledBackStrandHasOvertakenSavesItsCommits` demands its fix | Stricter, with the same workload. It fails with the comparison off |
| 849264b: `afterSleep` becomes `timingtest.Stepped` | Only a helper moved |
| beba4d4: `staysIn` and `native.test.js` lose the case of a statement prepared after the failure | **Weaker,** by a second model's verdict, and accepted. Refusing it also refused correct programs. Both releases have the same fault, and an expected failure now shows it |
| 73df680: `no_quorum.txt`, and the `parted` hook | Only wording, and a new hook, by reading |
| 363c95e, cddca9e: the checker accepts a rejection for order after a lost disk | The old rule was wrong, since that rejection is now promised. Two other models found the new one sound, but [looser than the manual](open-leads.md#tests) |
| e407219: the race step gives each test a process | A second model ran it on a toy module, where it failed on failures, races and build errors. It missed a race by a goroutine that outlived its test, so the detector's wait at exit was put back |
| 004f193: `TestARevivedWriteNeverCommitsLate` loses its fixed case | That became a stricter ordinary test |
| 2e02ee2: the lab flags a revived write that commits late | Sound by reading. But 400 seeds of the simulation stayed clean with the product's guard off, so they never reach the case |
| c8299e1: the test of an idle grant demands its fix | Stricter. It fails without the fix |
| 8577296: the test of a live query on a full disk becomes an expected failure | Sound, since its fix was undone. It fails if that is put back |
| 013bf8e: `dev.txtar` ends with SIGHUP | As strict, by reading. SIGTERM is still sent earlier in it |
| The test of a copy from a retired donor becomes an expected failure, and three others go | Their fix was undone, with the code that they tested. Nobody else judged this |
| `TestAHostRestoredFromWhileItWasRemovedVotes` is split | The first half has the same assertions. The second has the old set-up and still demands the host's vote, but needs a relay or a commit, since the host has no copy left to ask from. Every real host has a relay |
| Two tests of evicting a creator in part demand `unknown_outcome` | `forbidden` denied the deletions, and one of them now demands it of the repeat. A second model agrees: every other code says that nothing was done. Both keep their assertions on what was deleted and named, and both fail with the old `Evict` |
| `TestTheDoctorNamesAStorageDeviceThatHasNoVote` grants storage to a sleeping device | It granted it just after a drop, which is now refused. The assertions are the same. A second model found it as strict: it fails without the finding's words, so the warning of an unreachable device can't pass for it. It no longer covers a running device that has storage and no copy, which only an earlier release can leave |

## Drops, the quarantine and restores

| Change | Verdict |
|---|---|
| `TestAJoinDoesNotWaitForALargeIndexToBeSearched` is deleted | **Weaker,** and accepted. The old test was not wrong: it bounded how long writes wait for an old search index, and nothing does now. The wait comes once, and took 2.8 s for 45 MiB. A write that went first could uncover old words, or be refused though it would soon succeed |
| `TestOldSkipListsGiveNoWrongRow` reads after the leader's check | Weaker, since that check's merge may rewrite the old lists. It now reads before it too |
| Three expected failures demand a refusal, and the contentless cases a refusal and then the remedy | Sound. Where an index was patched, no search may now see its stray words |
| `TestAScrubOfAnIndexInUTF16Ends` is replaced | Stricter: the check must end, and tell a sound index from a damaged one |
| `TestNoWriteUsesAnIndexThatCannotBeRebuilt`, `TestAScrubRebuildsOnlyStaleIndexesAndLargeOnesToo`, `TestAScrubMergesAnIndexWithinTheRoomThatThereIs` | As strict |
| `TestAnIndexOnAnAddedColumnStaysSoundAndImports` uses an export | Sound. Another test demands the refusal of any other such file |
| The tests of [drops](dropping-tables.md) | Sound, by the present tests: each rebuild that was excused must now be refused |
| `shell.txtar` waits for an echo before Ctrl-C | The old form had a race, since the editor prints its prompt before it takes that key over. It passed 337 runs under load, and failed at that line once each `ioctl` was delayed by 40 ms. The new form passes then. It also sends the signal that the race sent, and fails if that ends the shell. This account is that of the change's author |

## Keyed requests and tickets

| Change | Verdict |
|---|---|
| The tests of [numbered keys](one-request-one-program.md#tests) between releases go | Such peers can't talk any more. But the stored folders that replace them have no distant number, and the search had become bounded. `TestACommitFarIntoAnOldRequestIsFound` failed, and now guards it |
| The repeat of a decline gets its first answer, where it got `invalid` | As strict: seven shapes in six settings, with nothing paid after the gate opens, and the withdrawal checked |
| The key model, `TestBatons` and the tests of expiry read the error from the reply | The same codes, by their differences |
| Large scripts are no longer split | The successors demand the right row id, and that nothing is kept past a limit |
| `TestAWriteThatIsQueuedAfterARestoreCommits/restarted` demands a rejection | A real cost, and accepted: the leader hears the same from a revived write. `TestARevivedWriteNeverCommitsLate` is stricter for it |
| The tests of the `libsql` package's failed calls, and `TestTheRowsOfACommittedWriteDoNotFailForGood` | Judged only by the reasons in the journal, which are sound |

## Restarts

[restarts.md](restarts.md#tests-that-changed) lists the changes.

| Change | Verdict |
|---|---|
| `crash()` becomes `killProcess()`, and disk images come with their memory | Sound. The old tests demanded a vote that is now refused. A kill loses the same unsynced writes, and has no roll call to make up for them |
| The simulator's power cuts lead to roll calls, which could hide a missing sync | They don't: the planted `unsynced-log` fails 8 seeds of 80, where it failed 6 of 100 |
| The planted `rollback-unwitnessed` | **It had stopped failing,** in 80 seeds, since the roll call made up for it. It now trusts every disk too, and fails 23 of 100 |
| `awaitMended` accepts a new claim in place of a new seat | Sound, since that is proof too. It no longer notices a copy that takes its old seat where a new one is safer, which `TestWhenARollCallConfirmsItsCaller` still does |
| `MarkAge` goes, and rollbacks wait for no witness | Stricter. No rule of durability or fresh reads gained an excuse |
| `strandlab faults` vouches for a voter that waits for a sleeper | Sound. The wait is promised, and the voter must first name the sleeper |
| `TestARollbackThatNobodySaw…`, `TestAVoterWaitsForTheRelay…`, `TestWhenACopyMayStandIn…`, and the expected failures that now demand their fix | As strict, or stricter. The rows that went were about earlier programs |
| The script for a move just before the first upgrade is deleted | It was an expected failure. Nothing now runs `vouch` on a moved folder of the first release |

## The lab, the checkers and the move to `tests/`

| Change | Verdict |
|---|---|
| d9f8cc21: a keyed request's balance is judged only if it was rejected | The old rule was wrong, since `forbidden` rests on no balance. Other payments were always recorded so. A `forbidden` with no demotion before it is still a violation |
| 36d60fe5: `frozen` no longer excuses a read | Stricter. It only takes an excuse away |
| `TestRecoveryCountsFromTheLastBadSpell` | It holds [the new definition](measuring-slowness.md) exactly. **That is looser about short spells:** one second of doubled waits put recovery at 15 s, and now at 0. Only `gray` holds the p99 apart, and older times of recovery don't compare |
| `TestFlippedVersionIsDamageNotALaterFormat` flips 2 to 3 | As strict. It is still one bit, and fails if no file holds the line |
| `TestTheWritesOfSeveralRunsCommitAfterOrdinaryEvents/an_older_release` is deleted | The old case was wrong, by the releases' source: a leader of 81810f18 notes no commit of an earlier release's device, and earlier leaders note none. Its successor demands the same commits, and their rejection if they are revived |
| `TestWrongUsageIsExplained` | Stricter. One list gains `light`, and four cases are new |
| e8a05375: the root's tests move | None is lost. All 284 functions were compared before and after, and differ only in names, receivers and paths. No file has a build tag, and CI's plain and race steps take every package |
| [The independent check](promise-check.md) excuses a doubt's `no_quorum` if a later repeat may have committed | The old rule was wrong, since that verdict leaves the key free. **The new one is less strict:** it would also pass a rejection that was made after the repeat's commit. The records can't tell, as all 36 such verdicts were read only afterwards. But the leader looks for the key before it rejects, and `TestADoubtIsRejectedOnlyIfItsRepeatHasYetToCommit` forces both orders, and fails without that look |
| `TestAJoinThatCannotSaveIsInDoubtIfItHasUsedTheLink` counts only synced batches | The old one had a race: the outbox's unsynced note of the join's position could take the refusal, and the join then rightly succeeded. With a pause of 50 ms before the join's save, the old form fails 5 runs of 5 and the new one none. A second model found it as strict. That note may fail by design, the join's three saves are all synced, and the assertions are the same. It fails if a failed save after admission is ignored, or is reported as `disk_full` |

## The node's log

[node-log.md](node-log.md#tests) lists the changes. The last three rows are the judge's own, and nobody else has judged them.

| Change | Verdict |
|---|---|
| `TestDamageFoundWhileRunningMendsByItself` runs for segments, and for a table of records | **It no longer tested its name.** It did the damage while the node was stopped, and a start reads all segments and small tables. So it would have passed with no mending at all |
| `TestAPatientSyncSharesAnothersOrMakesItsOwn`, `TestAFailedReadDoesNotEmptyTheLog`, `TestALogThatHasFilledTheDiskIsGivenBack`, and the model's copies of pages | As strict. Each follows its subject to the new place |
| `TestANewLeaderThatCannotReadItsLog…` fails reads of segments, and not tables | As strict for the leader. It no longer covers a failed read of an archived entry |
| `TestDamagedVoterElectsNoLaggard`, `TestAHeavyEntryTakesLittleMemoryOnAShortDisk` | Stricter: three more cases, and a demand for the fix |
| `TestDamageFoundWhileRunningMendsByItself` is rewritten | It rots the files of a running, loaded voter, makes it read them, and demands the reopening, besides all that it did. It writes 12 and 46 MB in place of 184 twice. Damage that a start finds is left to `TestDamagedVoterElectsNoLaggard` and `TestDamagedKeyValuesAreSetAside` |
| `TestPowerCutAtEveryWriteOfTheLog` runs one history of its three under the race detector | They took turns on one core. The plain run has all three, and the overlaps that only the detector's timing reached now have a test that makes them |
| `TestFlippedVersionIsDamageNotALaterFormat` flips 3 to 7, and `TestOpenRefusesWhatItMustNotReplace` writes format 4 | The format is now 3. It is still one bit, and still the next number |

## The loop and consensus

| Change | Verdict |
|---|---|
| `TestAPanicCostsNoSeat` panics in `Unsent` | As strict: it is still inside the voter's `Post`. A panic in sending a frame now ends the process, as one in the network's writer always did |
| The planted `unsynced-log` | As strict. It fails 13 seeds of 60 |
| The other eleven plants | At 0b7bf2c8 all apply and are caught. `read-past-a-later-term` is the weakest: it fails 5 of 200 and none of the first 60, where it failed 9 of 100 |
| The lab reads its processes' logs for panics | **Less strict,** since devices inside the lab's own process, and all tests of the public API, outlived a panic unnoticed. It now ends them. `strandlab upgrade` now reads the logs too. Scripts that run the real program don't |
| `TestALoadThatNoVoterCanCarryMovesNoLead` | Stricter: no election, where it allowed two |
| `TestTwoOfThreeVotersGoOnThough…` | An expected failure that now demands its fix, and that the returning leader catches up |

## Small keys and idle watchers

| Change | Verdict |
|---|---|
| `TestKeysAndOutboxesOfEarlierReleasesAreHonoured` wants `unknown_outcome` of a withdrawal on the second release's folder | The old answer was one that the leader can't prove. It still wants one exact code, and now also that the key is taken |
| `TestKeysDatedByAFastClockDoNotKeepLaterOnes` waits 38 days, not 31 | Sound, since nothing promises that a key goes at 30. It is stricter about which keys stay: the old count would have passed with the wrong ten gone |
| `TestACommitFarIntoAnOldRequestIsFound` writes its own old rows | As strict. Its cases are the same, and the stored folders cover the rows' real form |
| `TestAKeyHasOneRowWhoseOutcomesTheNextLeaderGives` counted a page | **Weaker, and restored:** it counts the page's records too |
| `TestALiveQueryLeavesAVoterThatHasFallenBehind` keeps its phone from the leader | As strict, and it couldn't reach its faults otherwise. But it left the usual source untried with a hung disk, so `TestAnIdleLiveQueryOutlastsItsLeadersDisk` is new |

## The leader's execution

| Change | Verdict |
|---|---|
| `TestPragmaOptimizeGathersStatistics` demands the statistics | Stricter, but it also demanded the refusal of `optimize(-1)`, which used to succeed. It now demands the list, and has an empty table |
| The adapter in `cores_test.go`, the list that `TestWritersThatRestTakeTurnsOnOneConnection` counts, and the order of durations | As strict |
| `index-holds-up-payments` takes 4 million rows in place of 3, and allows 250 ms in place of 500. It also runs with a rewrite | Sound, and stricter: a program that passes it would have passed the old one. It was changed so that it would go on failing, which is right while the pause still grows with the table. But it asks more than the target does, which is a p99 of 250 ms at one million rows. And being expected to fail, it would not notice if the pause went back to seconds |

## Routes and slow leaders

[routes.md](routes.md#tests-that-changed) and [slow-leaders.md](slow-leaders.md#tests-that-changed) list the changes.

| Change | Verdict |
|---|---|
| `TestALossyRelaySoonCostsPaymentsNothing` only logged elections | **Weakened, and restored.** It hid a real fault |
| `TestASessionLeavesARelayThatIsStoppedMoreAndMore` had stalls of 85 ms, and allowed 15 s | **Fitted to the code.** It allows the target's 10 s again. Stalls of 60 ms still miss that in one run of twenty, and have no test |
| `TestTwoOfThreeVotersGoOnThoughNeitherHeard…` demands a commit | Sound, but its known issue went too early. A new expected failure stops the removed device |
| Two tests of an unreachable leader drop the member's messages to it | Sound. Their cut no longer cut, and they assert the same |
| Two real-clock tests of UDP and TCP no longer run beside the package's others | Accepted. Their limits and losses are the same, and one has gained the case of a sound stream. But the busy cores had shown a real weakness, that the trial takes an unsteady delay for loss. It is mended only where nearly all large packets are lost, and no test holds [the rest](routes.md) |
| Two expected failures demand commits; an overload may move no lead; three tests are renamed | Stricter, or the same |

## Overload, and paying from behind

| Change | Verdict |
|---|---|
| `TestNoDefaultTransactionIsAheadOfTheNextStaleRead` takes the error from a statement | As strict. It demands the same code, and now compares a stamp too |
| The checker judges a `Behind` look by what it saw | Sound, and now has three planted cases: a balance that has changed, one that the replica lacks, and a missing label. Its old position lets a needless conflict pass if a balance has changed and changed back |
| `TestPatientCallersWaitUnlessThereAreTooMany`, and the story of a window of eight | **They guarded real behaviour.** Without it, pools of workers were refused. `TestAPoolOfWorkersIsNeverRefusedHoweverItStarts` now demands that of whole nodes |
| `TestOnlyAMemberWhoseLineStandsIsRefused` no longer spares a member's last four | **Likewise,** for members with one caller each: `TestMembersWithOneCallerEachWaitWithinTheirDeadlines` |
| The other stories in `overload.txt` | As strict |
| The gradual path and the staged write on slow disks | They keep their limits, and the second has two more disks |
| Two tests stage a write before their large entry | As strict. Each still counts exactly one copy of it |
| `slow-relay-holds-up-payments` gives way to a test of the link's queue | It holds the cause. Nothing now runs that write through a real relay |
| The lab's `leader` slows all three voters | Sound, since the lead would move. But they share one core, so its capacity is that of a whole council, and doesn't compare with older figures |

## Copies

| Change | Verdict |
|---|---|
| The full donor of `TestTransfersFillWanderingPathsAndSparePayments` got steady peers after it failed | **Weaker, and restored** as `TestAFullDonorSparesPaymentsThoughEveryPathWanders`, with the same link, paths, length and 10 ms. It runs sessions alone, so that it repeats exactly, and reads the queue at the link |
| Three expected failures became ordinary tests: the wandering delay, the retired donor, and room for one copy | The first two are as strict or stricter. The last accepts advice in place of a fix, which the README says of storage devices. It queued its write before the disk filled, which hid a fault, and now does so afterwards |
| `TestEachMessageArrivesWhole…` names the ordered lanes, and `TestPagesGoUncompressed…` has a third case | As strict; stricter |
| `OwnQueue` replaces `BulkQueue` in the order of durations | Sound where there is live traffic to protect |
| Three new files skip the race detector | Fair, since one such test takes 20 s under it. But no race between donors ran under it, so `TestASmallCopyLeavesAVerySlowDonor` does |

`TestBulkMakesWayForBurstsOfTheFeed`, that first test's `3g` and `TestACopyUsesHalfOfAVerySlowLink` were close to their limits, and failed now and then as the rules changed. Each failure was [a fault of the rules](filling-the-path.md#what-a-review-changed), and no limit was moved.

## Clients

`ended.test.js` now has a strand of its own. It leaves a forgotten transaction, which locks out the serverless client's new connections for 5 s, as the manual says.
On a quick machine `serverless.test.js` began within those, and all nine of its tests failed. Running the two files back to back showed that, and passes now. No assertion changed.

## Pools

`TestAPoolReplacesTheDeadLeaderOfIdleStrands` checks that the host is only `silent` at first, where it counted changes of voters, which would open the folded strands. `TestManyHostsThatFallSilentTogetherAreNotReplaced` still counts them for silent hosts, now from when the load is even. A reviewer accepted both.

## Early verdicts, feeds and live queries

A model that made none of these changes judged them by reading.

| Change | Verdict |
|---|---|
| The fault test judges a live result as a remote read if the node says that it is one | **Weaker.** A node with a copy could so escape the checks of order and of own writes. Only one without a copy should be believed |
| The simulation's town leaves out the health collector | Sound. Reading it stretched a blackout of 6 s to 15, and every counter is still read. Nothing now runs the longer blackout |
| `TestAContendedDeviceSaysNoQuorumInTime` drops `Synced` too | As strict. Entries now come that way as well, so the test needs it to reach the same state |
| The simulation's and the fault test's users call `Expect` | The checks are the same, and reach more. But each seed is now another run, and in a fault run of 30 s or less nearly every payment is announced |
| `TestAPhoneThatOnlyWritesIsSeldomSentEntries` replaces `TestAnUnreadFeedMakesWayForPaymentsThatQueue` | Accepted, but not the same promise: yielding is gone, at [a measured cost](relays-bytes.md). It bounds the new paces from both sides, and allows 6 s to catch up in place of 25 |
| `ended.test.js` has its own strand | Sound. No assertion changed, and the manual states the lockout |
| `TestAStrandInTroubleStallsNoOtherInItsLoop` waits so that a write probes; `TestATransactionThatAskedAVoterTwiceKeepsOneSnapshot` holds its answers for longer | As strict. Only the set-ups' timing changed, and each still asserts that it met its case |
| `TestFreshPaymentsInABusyStrandDoNotWaitForAFollowersFeed` got a fixed seed after it failed | **Doubtful.** The seed is meant to be the one that the clock used to give, and the limit is the same. But another draw failed, so 185 ms holds for these payments and not for all |

## Before the release

A model that made none of these changes judged them by reading.

| Change | Verdict |
|---|---|
| The fault test lets only a device with no copy give a remote live result | Stricter. It mends the weakening above |
| `TestALongHistoryIsMovedWithItsStrand` no longer skips | Stricter. The move must end in the same 25 minutes, and the whole history is read. The links are freed only after the move |
| `TestSessionsNeitherReturnToAFitfulRelayNorGatherAtTheNearest` has 120 sessions in place of 40 | As strict. The nearest relay may gain 90% of those displaced, where it could gain all but one, and start with 58% of all, where it could with 62% |
| `TestALinkMadeWithNoRelayInReachOutlastsTheFoundersRestart` picks a low port | Sound. No assertion changed. It fails if something else listens on the one of 1,500 that it draws |
| `TestFreshPaymentsInABusyStrandDoNotWaitForAFollowersFeed` has no fixed seed, and holds the member at its limit only to a median | Accepted, but **narrower.** The others keep the p99 of 185 ms, which is what the name promises. This test no longer bounds that member's tail |
| The crowd repeats a step of forming for four minutes | Sound, since forming isn't measured. A run that forms no longer shows that no host stalled meanwhile |
| `TestManual` runs one more page; `FuzzDecodeChanges` passes a new argument | Sound |

## Tests that failed by chance

A model that made none of these changes judged them by reading. [Another entry](flaky-tests.md) has their causes.

| Change | Verdict |
|---|---|
| The checker excuses `snapshot_expired` after a request's first statement had a result | Accepted. It is looser by just the case that the manual allows: it needs that result, the drop's own message, and a drop on that node at that time. Stories show that it fails without the first or the last |
| `TestTheFeedGoesAtThePaceOfItsUse` waits 3.6 s in place of 3 | Accepted, though **a longer limit.** The old one equalled the pace, so the test was wrong. The new one is the pace and one slot of 600 ms, and so fails if an edition is missed. No promise names 3 s |
| `TestNoPaymentIsLostOrDoubledWhilePhonesAndVotersAreKilled` ends with a payment that has no deadline, and one more kill | As strict about losses and doubles. Its guard against an empty run is **weaker:** it would pass if no hurried payment were ever acknowledged |
| Two tests of a missing mark now reboot a trusted disk, where they restarted | Accepted. A restart that memory proves no longer needs a mark, so the old set-ups would have met no doubt. No assertion changed, and a new test covers a kill after a trusted rollback |
| A power cut removes the volume's mount point before it mounts it again | Sound. The fault and the checks are the same |
| The metered copy's 20 s count from its last progress | Accepted. A copy that stalls or ends without saying why still fails. It no longer bounds the copy's speed |
| `cold.txt` expects the third voter to be asked after 1.2 s, and not 2 | Sound: the product changed. No probe is repeated, and `no_quorum` comes as soon |
| The pool's test of a reboot beside a dead host is no longer "expected to fail" | The same assertions. But the outage is **now called a limit, and was not fixed** |
| `TestRefusalsComeJustBeforeClientsOfAnyPatienceHangUp` drives 200 clients through the new queue | Accepted, since the old mechanism is gone. It allows 10 hang-ups in some 2,000 refusals, where it allowed 2 in 10, and bounds the mean wait in place of the last |
| The tests of the door, the gate and the sealed verdict follow new signatures; the collector's rounds to a megabyte | Sound |

## Three more, judged by reading

| Change | Verdict |
|---|---|
| `TestRefusalsComeJustBeforeClientsOfAnyPatienceHangUp`, rewritten in 13fd6cf4 | **Weaker.** The old test demanded that hang-ups stop. With no stated timeout they now never quite do, by design, and it allows 10 in about 2,000 at any time. Only the mean wait must now be half the patience. The manual promises neither |
| The checker of the fault `history` | Sound. It misses doubled identical rows, `1` against `1.0`, the schema and the system tables |
| The check of `sizes --chores undo` | Narrow. It compares one sum, so undoing the wrong rows would pass, as would a refusal as `too_large` |

## Since the fourth release

Models that had made none of these changes judged them, by reading unless a row says otherwise.

| Change | Verdict |
|---|---|
| fd126480: two cases of `TestAnUndoThatWouldHarmALaterCommitIsRefused` insert into a new table `debts`, and not `payments` | As strict. A payment's trigger writes the account, so the footprint would now refuse first. `debts` has the same keys, and the expected reasons are unchanged |
| fd126480: `FuzzDecodeRowIDs` is deleted with its type | As strict for what is left. `FuzzDecodeFootprint` has the round trip and feeds `DecodeVacated`, though it asks of that only not to panic |
| fd126480, 195cd418: `FuzzDecodeChanges` passes a claim, and `SettingAside` in place of `false` | Slightly weaker. It gains `ClaimOf` and `copyReversed`, but no longer reaches the `UPDATE` of `reversal`, which every plain undo uses. It should loop over the three ways |
| 75bcfbc0: leftovers_test.go is deleted (`TestAReadAfterARolledBackBookingSeesLaterCommits`, `TestARolledBackBookingShowsNothingToTheNextStrand`, `TestThePaymentAfterARolledBackBookingIsStored`; all newer than b063cec2) | As strict. They moved unchanged to handover_test.go |
| 195cd418: `TestARecordIsTheDifferenceBetweenItsStates`, `checkRecordOf`, `spellChanges` and `TestTheNamesOfColumnsDoNotCountTowardsADifferencesSize` (all newer than b063cec2) | Stricter. Encoded values are still compared, and the narrowed difference must now equal the full one |
| a06df974: sim/faults.go and machine.go add `failSyncs`, and put disks on `pagecache` | Stricter, though seeds take other courses. The disk mends while the node is down, so no node starts with syncs failing: see `failing-syncs-hang-the-start` |
| a06df974: sim's `machine.stop` excuses any error from `Close` while `syncsFail` | As strict for every earlier fault. Only the life that the new fault stops is excused |
| a06df974: sim's `life.ask` records a `queue` that got `unknown_outcome` as `no_reply` while `syncsFail` | As strict for every earlier fault. Under the new one it is a little wider than the error's text: `checkSettled` is skipped even if the outbox does list the write afterwards |
| 84b9d83a deletes `TestAWriteWaitsForProofThatItIsNoStray` | Sound. Its code is gone, and `TestAServerlessClientThatStatesNoURLBeginsNothing` holds the stricter rule that replaced it |
| 84b9d83a deletes `TestWithoutItsURLAStrayAfterARestartPassesForANewConnection` | Sound. It required the split |
| 84b9d83a: the client states its URL in `TestNoRefusalInsideATransactionLetsTheRestCommitAlone`, `serverless.test.js` and `ended.test.js`, which also shares its strand again | As strict. The assertions are the same, and a client with no URL can't begin, which two new tests check |
| 84b9d83a: `TestNoLostReplyLetsTheRestOfATransactionCommitAlone` states its URL, expects "got no reply", also of a read, and makes its batch's `COMMIT` conditional | As strict. The balances are the same, and the real client (1.4.1) makes every later step conditional. An unconditional `COMMIT` in a stray batch, which it never sends, is no longer tried |
| 84b9d83a: `TestAClientThatStatesItsURLNeverSplitsATransaction` uses the shared helper | As strict |
| 84b9d83a: `TestTheNativeClientCanPrepareItsWayOutOfAnExpiredBaton` expects a description for other clients | As strict. A description runs nothing, and the baton must still be the lost one |
| 84b9d83a: a third request in `TestAKeyedRequestThatSpansATransactionHoldsNoOther`, and `want_rows: false` in `TestTheCommitThatClosesAStreamWithASettingSucceeds` | The same assertions. But the old inputs are now refused, so a hand-written client of that shape breaks. docs/libsql.md says so, and the changelog must |
| 84b9d83a adds cases to `TestRandomRequestsEndAlikeWithAndWithoutAKey` and `native.test.js` | Stricter |
| 30839318: `TestADoubtIsRejectedOnlyIfItsRepeatHasYetToCommit` expects `committed` after the repeat | Stricter. It still requires the rejection first |
| c28806db: the checker's "a verdict changed" lets a direct doubt go from `no_quorum` to committed | **Looser, and justified** by the new rule in docs/transactions.md. It needs another unrefused attempt to have begun, the commit must be in the ledger once, and queued writes and other codes are held as before. It doesn't require the change, so an entry that stayed rejected would still pass it. The one story covers only going back: none has a flip with no repeat, of a queued write, or from another code |
| 3d5a7fe2: `internal/lab/upgrade` takes the old level from the strand, and CI runs from both b063cec2 and 81810f18 | Stricter, since the old run keeps every check. A gap in the new run: `checkFolderIsRefused` hangs on `breaksWire`, so nothing there checks that b063cec2 refuses a folder which the new program has used |
| 76e83dc0: the checker's `inDoubt` leaves out a withdrawal's `unknown_outcome` | As strict. That reply was `no_quorum` before, which needed no verdict either, and it still can't explain a row in the ledger. No story covers it |
| 7bb1dc0b: `TestSQL` posts `{"sql":" "}` for an empty body, and `TestAClientThatCannotSeeItsCommitFailStaysInItsTransaction` leaves out an empty key | As strict. The old inputs are now refused on purpose |
| Later commits add cases to `TestAQueuedWriteThatOutwaitsItsKeyIsNotRunAsNew`, `TestAMigrationThatWouldNotDoWhatItSaysIsRefused` and `TestCapabilitiesThatWouldBeMisreadAreRefused` | Stricter |
| `TestAThiefsChoiceTakesNobodyBack`, `TestAFollowerThatHaltedGoesBackOnceTheRecoveryHasBeenGivenUp` and `TestFoldersThatWereStoredInMidRecoveryFinishIt` expect `unknown_outcome` from `choose` | As strict. They demand the code and "not closed yet", only where the recovery can't be closed, and the later checks are unchanged |
| `TestARecoveryThatIsGivenUpStopsForThoseWhoJoinedIt` expects `frozen` from a fresh read | Stricter. It had pinned a wrong answer, and a stale read still checks the count |
| `TestAStampStopsAVoterThatIsTrustedOrVouchedFor` vouches before the accuser starts | As strict. The assertions are the same, and evidence that comes after a `vouch` must still stop the voter |
| `TestARollCallAsksAVoterThatAPendingChangeAdds` checks the call and the abstention, in place of a warning | As strict for safety: with a planted bug that ignores the silent joiner, it failed 3 of 3 runs. It no longer checks that the warning names the joiner |
| localtxn's `answerAsCopies` becomes a call of `refuseCalls`; the sequencer's `newSoleLeader` fills in two options | As strict. No assertion or fault changes |
| `FuzzDecodeChanges` now loops over all three ways of undoing | Stricter. That closes the gap above |
| Both runs of the known issue `operator/index-holds-up-payments` are marked as depending on timing, since a quick machine could pass them and so fail CI | **Looser.** They may now pass, or fail to set up, unnoticed |
| `web/test/app.ts` also hands out Kysely's `Migrator` | As strict |
| 39472c2d: the lab's `checkFeed` accepts a jump of over 100,000 positions, and `followHistory` makes one last commit | **Looser.** Leaps need it, but it excuses a jump anywhere, with or without a reboot. Commits that the feed drops beside a leap are now caught only if an export was taken at one, or if their rows are missed later. No test of the checker covers the new rule |
| 1c6c2b86: `TestAFeedEndsWhenAnotherHistoryIsChosen` resumes from each kept commit, and not from each number | **Slightly looser.** A leap has too many numbers to try, and it now counts the commits. But it tries none that has no commit, not even the leap's end, at which the strand can stand |
| 70c5d84a: `TestReadersWhoClaimToHaveWaitedShutNobodyOut` is unchanged, but the door now rations each device's claims | **Looser, by accident.** Its flood has one device id, so nearly all of it now waits among the repeats. With the lowest rank's turn (`lowestEvery`) taken out, it fails on the old door, and all five tests of door_test.go pass on the new. The flood should have many ids |
| 1b8d8c47: `TestALiveQueryMovesToTheCopyThatItsDeviceFetches` makes one more commit, and demands that only that one's result is local | **Slightly looser, and justified** by docs/phones.md: a commit made during the copy may now be shown by a remote read. Two new tests check that the copy never goes back from it |
| 7cb3ac2e: `TestNoWrongClockShortensAKeyedWritesWait` replaces `TestARestartedOutboxAllowsForAClockThatWasFast` | Stricter against paying twice, with seven cases for one. **Slightly looser** against false rejections: the wait that must pass fell from 50 minutes of the hour to 20, though it passes with 50. No case has a clock that is fast while online. The change did bring a false rejection, which `TestAPhoneThatOnlyReadsMayQueueAKeyedWriteBetweenReboots` shows |
| 7bbcf4d0: the old dump in `TestAnExportThatIsRestoredAfterARecoveryPaysNothingTwice` has no keys and a null tenure | **Slightly looser, and justified.** The assertions are the same, but an earlier release's file now needs the waiver of docs/recovery.md. `TestLostCommitsAreNotRestoredWithoutTheirKeys` checks the refusal |
| 7bbcf4d0: the forged mark in `TestAnExportOfAnotherHistorySaysNothingOfWhatItHolds` has an empty list of keys | As strict. It still demands `maybe_undone`, which the list can't supply |
| 1cb6e920: `native.test.js`, `ended.test.js`, three tests of drivers_test.go and `TestASecondBeginDoesNotSplitTheNativeClientsUndoneTransaction` use the URL for transactions | As strict. The outcomes are the same, and rows are now read over another connection. The old inputs are refused on purpose, so an application that mixes the two on one connection breaks, as docs/libsql.md says |
| 1cb6e920, 3527839e: `TestABeginShowsThatARollbackWasLost` (moved), `TestTheNativeClientCanWriteOnceItsTransactionHasEnded` and "nor does one whose error is caught" make their later write in a transaction; a nested `BEGIN` must say "the open one is undone" | As strict under the new rule, with the same balances and rows. A lone write there is now refused, which unmixed_test.go demands |
| 1cb6e920 deletes `TestAWriteStraightAfterALostRollbackPassesForItsTransactionsOwn` | Sound. It required the fault, and its `BEGIN` is now refused. A new case in `native.test.js` loses a real client's `ROLLBACK` |
| 1cb6e920: the proxy in `mishaps.js` passes on the client's version, and can drop two requests | Stricter. The node now knows which client is behind it |
| 39472c2d: `TestACursorDoesNotOutliveItsCommitInARollback` runs its three cases under `TrustDisk`, and three more with a leap | As strict. The old cases try the same three cursors where positions are still reused. With a leap it leaves out a member with a copy that doesn't follow, which passes when added |
| 39472c2d: `TestAConsumerOnARolledBackOnlyVoterIsNotToldOfTheLoss` becomes `TestAConsumerOfARolledBackOnlyVoterIsToldOfTheLoss` | Stricter. It demands the fix over three rollbacks, and of `ExportAt` too |
| 70c5d84a: the readers of `TestNoReaderOfACrowdStarvesOrIsLeftInSilence` each have a device id | As strict. They always stood for 300 devices, and the load and limits are the same |
| 74dc72e0: `TestAnIDThatNamesNoMemberKeepsItsCommit…` becomes `TestACommittedIDThatNamesNoMemberIsNotRejected…` | Stricter. It had pinned `rejected`, which an unpaid write must still get. It demands `unknown_outcome`, which is less than its old name hoped for |
| f4034974: `TestMigratingAllPassesOverAnotherApplicationsStrandThatNamesNoKey` demands the fix, with five kinds of strand | Stricter, since it had pinned the fault. But it judges only the results that it is given: it would pass on an empty list, and reads no strand's tables |
| `TestMembersReachAnOnlyVoterBesideARunningCopyOfIt`, `TestAMarkSurvivesARestartWithTheClockFarAhead`, `TestALiveQueryOutlastsADiskWithNoRoomForItsSort`, `TestAStrandThatWasLeftAndCannotBeOpenedCanBeForgotten`, `TestADirectWriteThatIsRestoredAfterARecoveryKeepsItsKey` and `TestAQueuedRepeatPaysOnceThoughTheClockWasFastOnlyOffline` are no longer expected to fail | Stricter. Each had pinned its fault, and now demands the fix |
| 9943007d: the body of `TestAnOvertakenReplicaNeedsNoRoomForAThirdCopy` is now `…NeedsNoThirdCopyWhereFilesHaveNoHoles` | As strict. It is unchanged and still expected to fail, so the fault stays open on such disks |
| c04d7ec0, df6e9990: the set-up of `TestARemovedKeeperGetsNoNewStrandForHostsOfItsOwn` moves to a helper, and waits a minute after adding the relay | As strict. The wait helps only the rival, and the assertions are the same. It avoids one failed invitation, whose cause was read from the code and not proved |
| Cases or checks are added to `TestAQueuedWriteThatOutwaitsItsKeyIsNotRunAsNew`, `TestARequestThatNamesNoTimeoutIsAnsweredAllTheSame`, `TestARelayGetsItsCertificateByACMEAndKeepsIt`, `TestAHistoryThatWasGivenUpAnswersOnlyStaleReads`, `TestADumpKeepsTheCountOfMigrationsOrIsRefused` and `TestALiveQueryWakesForAllThatCanChangeIt` | Stricter |
| 2260c0c7 deletes `TestOneOfTwoVotersTakesASeatThatItsDiskNeverKnew` (newer than bdce1856) | Sound. Its fix could fork a strand and was undone, and `TestAnEmptiedVoterTakesNoSeatBesideOneThatWasRolledBack` guards against that |
| a1f38240: `TestEveryWayToBeginPaysFromAReplicaThatIsFarBehind` (newer than bdce1856) expects a stale stamp | As strict. It had pinned a wrong label, and the other checks are unchanged |
| Mechanical: new signatures of `Takes`, `Restore`, `BeginFor`, `Progress`, `Redeem` and `OwnVoters`, and inside `Occupy`; `Outbox.Whole` in parts_test.go; the body of `TestARollCallWaitsForASlowDisk` in a helper; simnet's empty `TakeBack` and `CheckRelay`; options in `web/test/phone.ts` and in the helpers of tests/copies, history and recovery | As strict. No assertion, limit or fault changes. On simnet every relay passes its check |
| `TestReadersWhoClaimToHaveWaitedShutNobodyOut` then got a device id for each knock, as that reader had asked | Not read again. It fails once more with `lowestEvery` disabled |
| 36311875 deletes `leap-breaks-an-older-devices-history.py` | **Looser.** The old script still fails: it demands that a device of b063cec2 reads its feed and exports across a leap, and both now give `upgrade_required`. `TestAnOlderDeviceIsToldToUpgradeToGoBackOverALeap` demands only that true error, and [its entry](bugs/leap-breaks-an-older-devices-history.md) argues that no voter can do more |
| 36311875, d3db8659, 87aa34e0, 5ef45158, 960b5f49 and 19e98b57 delete `added-column-bars-restore.py`, `slow-query-sinks-keyed-write.py`, `joined-host-saves-no-abandoned-file.py`, `lifted-bar-comes-back.py`, `fast-server-holds-expiring-writes.py` and `start-hangs-while-syncs-fail.py` | Sound. Each old script passed in one run on the new code. The last depends on timing, so its pass proves less |
| 227965ea: `restored-one-of-two-never-votes.py` leaves `expected-failures.txt` | As strict since d02662a9, which lists it again. For a while CI would not have run it, though b1a50b46 had undone its fix |
| b1a50b46 deletes `TestOneOfTwoVotersThatHasForgottenItsSeatTakesItAgain` (newer than f3e03c32) | Sound. Its fix could revive an old history and was undone, and `TestAVoterThatHasForgottenItsSeatRevivesNoHistoryThatItLeft` guards against that |
| eaa9236d, b0a5b914: the rejecting cases of `TestAQueuedWriteThatOutwaitsItsKeyIsNotRunAsNew` wait three lives, not two, after an hour for the shortening to count | As strict under the new rule that keys are kept for a second life. Five old cases fail as written, since the repeat now gets its first commit. b0a5b914 brings their inputs back with that outcome, and adds a check that the repeat pays once |
| 732663ba takes `TestWatchYieldsOnlyChanges` out of `TestWithoutACopy` (newer than f3e03c32) | As strict since b0a5b914, which puts it back. 3ad44a71 mended its race, and it passed 20 runs of 20 there |
| 3ad44a71: `TestWatchYieldsOnlyChanges` reads a fourth result before the table is dropped | As strict. The old test was wrong to leave a result unread, since that may come before the error. It now checks that value too |
| 52716db4, 0850a0d4: `TestConcurrentSyncsShareAnFsync`, `TestOneSyncServesAllStrandsAndAddingNeverWaits` and `TestAPatientSyncSharesAnothersOrMakesItsOwn` count the pulse's syncs apart | **Looser, and justified** by [synced-pulse.md](synced-pulse.md): they allow twice the syncs in all. The limits on those of data are the same, and since 0850a0d4 there must be exactly one of the pulse for each |
| fa79e644: the full disk of `TestWhatARestartFindsOnAFullDiskIsDurable` lets files be overwritten | **A milder fault, and justified.** The old test demanded that a bare sync be believed after a failed one, which loses records. `TestADiskThatRefusesToOverwriteHoldsUpASyncOnlyIfItsRecordsAreInDoubt` has the old disk, and demands an error there |
| `TestAStartOutlastsOneFailureToRepeatTheLastWrite` sets the pulse back by hand, and `TestDamagedKeyValuesAreSetAside` no longer syncs it by hand | As strict, and stricter. The first still demands that the write is repeated, and the second now relies on the product's own sync |
| ad943720, 5fea2fd4: with three voters or more, the simulator precedes two withdrawals of storage in three with a withdrawal and a quick grant | Stricter. At first those replaced the lasting withdrawal, which 5fea2fd4 makes as frequent as it was. No checker changes, but seeds that draw one play differently |
| ad943720, 5fea2fd4: `TestNoCommitIsLostWhileSeatsComeAndGo` (newer than f3e03c32) adds seeds 1200 to 1499 | Stricter. At first they replaced seeds 0 to 399, which pass and are back |
| a72c966f: `TestAClockThatWasOutvotedStaysSoWhenTheThirdVoterStops` (newer than f3e03c32) lets every voter catch up, and waits 5 s, before it stops one | **Slightly looser.** It failed in some runs, and the product was changed too. A clock that nobody has heard can't have been outvoted, so the first wait is sound, but the 5 s also spare the product; the old form passed six runs of six on the new code |
| 960b5f49: `TestAClockThatIsSetForwardAsksTheRelaysForTheirs` demands a ping, and its relay last answered a second earlier | Stricter, since it had pinned the fault, but the input is easier. With the old one there is still no ping, because a relay that has just answered is not asked again at once |
| 1736c49c: `TestAReadOnADiskThatHangsForReadsEndsByItsDeadline` and `TestALargeSortOnAHungDiskEndsWithItsContext` demand the fix, and their disks hang for a minute, not 5 s and 1 s | Stricter, since they had pinned the faults. They show that the call doesn't wait for the disk, but would pass one that overran its deadline by most of a minute |
| e212ec39: `TestAbandonedTransactionsGiveWayToNewOnes` demands that the oldest loses its memory and goes on, not `snapshot_expired` | As strict. The load is the same, and a new test compares such a transaction's answers with an undisturbed one's |
| cd49e0de: `TestAwaitDoesNotDenyAWriteThatAHungDiskIsStillTaking` lets background work settle before the disk hangs | As strict in what it demands. It no longer meets a hang in the middle of an earlier record's write, which stopped the virtual clock and so could not be judged |
| 80ee57bc: `TestANinthTransactionFromBehindWaitsOnlyForAnotherToEnd` and `TestATemporaryWriteThatIsSentWithTheCommitNeverConflicts` replace two expected failures | Stricter. The first still demands `catching_up` while all eight stay open, now as a limit, and that twenty more get in once one ends |
| 8ff86e42 and 6615b372 have `TestAWriteThatIsQueuedAfterARestoreCommits` and `TestADeviceRecoversThoughItsUnfinishedCopyFillsItsDisk` demand fixes, and cc38f198 and 7e3a4d42 put them back | As strict as at f3e03c32. Both fixes were undone, since one could commit out of order and the other worked only by chance. The first still demands the rejection, and the second is still expected to fail |
| 7886a31e: `TestADumpIsImportedThoughItsChecksRequireAWriter` (newer than f3e03c32) becomes `…AskWhoTheWriterIs` | Stricter. A new test demands the fix for `require`, and the expected failure pins the `IS` form that remains |
| `TestARestoredHostGetsBackAnIdleStrandWhoseTicketAndVotersItLacks`, `TestAPoolsFirstAddressLeadsToNoRivalWhileItsHostsAreSilent`, `TestALinkLastsOverARestartThoughTheOnlyRelayIsFast`, `TestAPhoneThatOnlyReadsMayQueueAKeyedWriteBetweenReboots`, `TestASyncedWriteIsShownThoughSyncsFailAfterAPowerCut`, `TestRecordsThatARestartCouldNotOverwriteAreNotCalledDurable`, `TestAWriteThatWasNeverSyncedIsNoDamageIfItCannotBeRead` and `TestASyncedLastWriteThatRotsAfterAPowerCutIsNoticed` are no longer expected to fail | Stricter. Each had pinned its fault, and now demands the fix with the same set-up |
| e5737fa7: `TestAChoiceOutlastsAPowerCutAtAnyMoment` tries 30 moments, not 5; `TestTrafficOfAPayment` allows 7,200 bytes, not 7,800; `TestNoReaderOfACrowdStarvesOrIsLeftInSilence` has 900 readers, served three times as fast; the churn audit is tried at most three times | Stricter. The race detector keeps the 5 moments. The crowd still needs nine seconds, and the old one of 300 passes too |
| b97e67c6: the lab's `checkFeed` accepts a leap only after the run's first reboot | Stricter. After that it still excuses a jump anywhere, whichever machine rebooted |
| e5737fa7, ed21f4f9: `strandlab sim --plant` stops at the first failing seed and then succeeds, and CI runs it for every plant | Stricter, since CI ran none. Any broken promise counts as a catch, even one that the plant did not cause |
| c5914b08: `TestRaftAgreesWithEtcdsLibraryAtEveryStep` adds 60 seeds that compact | Stricter. The first 60 draw the same events, though the count of each kind of event is now taken over all 120 |
| 4ee5fd01 deletes `TestAMarkTravelsWholeInAHeader` | Sound. Its code has gone, and `TestAnExportOverHTTPListsEachRunsWritesAndItsKeys` compares the mark of a sent file with a local one's |
| d89ab280: `InterruptEverywhere` waits for its timer before it mends the network | As strict. The stall begins at the same moment, and can no longer begin after the mending |
| d3db8659: `TestAStreamNeverCallsATransactionInDoubtUndone` also calls `settle`, and `TestStreamsExpireAndAreBounded` uses `held` | As strict. They follow the stream's new state, with the same assertions |
| b97e67c6: `TestAPaymentIsAnsweredWhileALargeWriteCrossesASlowLink` says that the fault is gone if the payment commits | As strict. Only the message of that failure is new |
| 73b36cb1: `TestAnUndoFollowsForeignKeysThroughGeneratedColumns` (newer than f3e03c32) renames both members, not one | Stricter. The undo that must pass now touches the row that a payment refers to |
| 0fb2fde6: the simulator upgrades a machine during a calm, once a leader has told it `upgrade_required` | **Slightly looser, and justified.** A seed failed by waiting for a seat that [rule 5](../docs/formats/levels.md#the-rules) denies to an old program, so the simulator was wrong, and no limit changes. But it doesn't check that the refusal was due, so a false `upgrade_required` in a calm would now be mended by the upgrade and not reported |
| Cases or checks are added to `TestARootsCopyThatNeverReachedTheDiskIsNotReliedOn`, `TestRowsOnlyInCountsRowsByTheirExactValues`, `TestASmallIntegerIsAUnixTime`, `TestCheckSyntax`, `TestAnExpiredKeyIsFreeThoughNothingHasSweptItAway`, `TestALostWriteThatALaterOnePassedOverIsNotCalledRejectedBesideItsRows` and the browser's "records whose files are lost"; `web/check.sh` builds the last release too; packetnet reports overflows to its sockets; pagecache can evict | Stricter. The old cases keep their inputs |
| Mechanical: new signatures of `insertKeyRow`, `recordKey`, `receiveFile` and `Abandon`'s callback; the temporary file's wrapper in scratch_test.go; `Filed` in the fake networks; helpers in the tests of hasty callers, random splits and islands; members with no copy beneath `TestWithoutACopy`; the rigs of known-issues/ that no script uses are deleted | As strict. No assertion, limit or fault changes, though the new keys in oldkeys_test.go now last 30 days, not an hour. On simnet `Filed` always succeeds at once |
| b6cb16a1 overwrites realdisk_linux_test.go, and so deletes `TestASyncOnOneCoreReportsItsOutcome` and `BenchmarkWorkBesideSyncs`; 49d6677a puts them back | **Looser** with no reason given, and now restored byte for byte. With a planted fault by which a one-core host ignores a failed sync, only that test failed in its package |
| b67b5f79, 5d675c18: `TestAKeyTakesUnder24Bytes` becomes `…Under29Bytes` and then `…Under28Bytes`, and the table's tests use digests of 64 bits | **Looser, and justified.** It is a budget and no fault test. A key keeps 4 more bytes, which [mends a wrong answer](bugs/half-a-digest-passes-for-a-repeat.md), and the limit rises by those 4, with the same workload and seed. A run gave 27.3, so the slack is 0.7 bytes where it was 1.1. The manual shows the target of 24 as missed |
| c3388544: the browser's "a device that has no room to mend its outbox…" demands reads and writes online, not `disk_full` | Stricter in what it demands, since the refusal was the fault. It still demands the rejection once there is room, and now also after a restart, and that the lost write never ran. **Looser** in one respect, which is justified: its device now starts, so no test is left in which a browser that has joined fails to start, says why, and tries again (`light.HasJoined`) |
| 6b92c3bd: [the manual](../docs/browsers.md#offline) says that `unsent` knows nothing of an attempt under the same key by another device, or from before the page was loaded | **Looser** as a promise, **and justified.** The old sentence had no exception, but was never true of these cases, and the code now clears `unsent` in more of them. Another device's attempt can't be known offline. One from before the load could be, for a sync before each keyed direct write, so that half is a choice of cost and no limit |
| fc7c723e: in `TestACalmDoesNotHoldUpTheUpgradeThatASeatWaitsFor` the old voter loses its storage and is granted it again, where it lost its disk | As strict, with the same seed and assertions. It had failed in every run since 9253a931, which lets an older voter replace its seat on purpose, so its premise had gone. It passed 100 runs, and failed 10 of 10 for each of two planted faults: a calm that holds up every upgrade, and one that holds up none. `TestAnOlderVoterMayReplaceItsSeat` has the emptied voter |
| 3d03eb18: the simulator reports an `upgrade_required` from a leader that runs the old program | Stricter. It closes part of the gap that 0fb2fde6 left. An upgraded leader's refusal is still taken as due, even that of a seat's replacement, which it should now grant |
| ae33c391: `TestUpgrades` learns that the strand was raised from a storage device's roster, and not from answers to probes | As strict, with the same seeds and faults. The old sign was wrong, since a strand can rise with no such answer sent. A strand that doesn't rise still fails. That some answer names the level is no longer checked here |
| dc82b16c: the lab's recoveries, the node tests' `recoverWith` and `TestAQueuedWriteCountsOnceInAnyOrderOfTheWorstDay` trust the members' devices | As strict. That is what `recover` did unasked, so the same copy is adopted and the same commits are demanded. restore.txtar is stricter, since it first demands the refusal. `TestAMembersCopyIsAdoptedOnlyOnAnAdminsWord` tries the new default, but neither the lab nor the simulator does |
| ce046e75: the lab's and the simulator's choices pass `Readmit` | As strict. That is what `choose` did before, and the checks are the same. It skips the new review of removals, which therefore meets no faults there |
| ce046e75: `TestAChoiceKeepsOutADeviceThatTheOtherHistoryRemoved` demands the fix, and has the recovered history make the removal | Stricter. `TestTheRecoveredHistoryIsChosenOnlyOnceItHasTheOldOnesRemovals` has the old direction. Both remove the member, where the old one removed its device. A new expected failure pins the case of storage, which remains |
| `TestAMachineThatIsResumedBetweenReadingAndFilingItsMarkIsNoticed`, `TestAQueuedWriteThatNobodyCanLeadHoldsUpNoLaterOne`, `TestADismissedWriteThatARecoveryLosesIsReportedWithoutACopy`, `TestADumpIsImportedThoughItsChecksAskWhoTheWriterIs` and `TestAJoinThatNamesARowIDListsNoSystemTables` are no longer expected to fail | Stricter. Each had pinned its fault, and now demands the fix for the same case and more. A new expected failure pins the join with `*`, which remains |
| 7a6c0812: `TestAShortStallRefusesNoPaymentThatHasTimeToWait` demands 5 clean runs, where it sought a refusal in 40 | Stricter, with the same draw and load. The fault showed in about half of the runs, so one in 30 would miss its return |
| 8a8e8a6c: `TestAStrandIsOpenedByItsCallersDeadline` becomes `TestLookingUpAStrandInGoEndsOnADiskThatHangsForReads`, and drops its query | As strict. It is still expected to fail, and now pins the call that hangs. `TestRequestsEndInTimeThoughTheirStrandHangsAsItOpens` demands the part that is fixed |
| b54b7a56: `TestWhatTheServerlessClientLinesUpBehindALostBeginDoesNotCommitAlone` (newer than 371bc261) no longer starts at `tx/` | Stricter. A new test demands the fix there, and the expected failure pins the ordinary URL, where the fault remains |
| 8372b7ab: `TestARecordIsFiledOnlyOnceItsRelayHasAnswered` files a guarded record; the fake relays of the node's tests model the guard; `showLaterWork` also draws a new nonce | As strict. The five assertions remain, and only marks, which are guarded, are awaited. A real twin draws a nonce too. The fake's guard is a model, so the real one rests on the tests in rendezvous and mesh. On simnet `Guard` does nothing |
| b6cb16a1: `hidesWhatItShowed` first makes a sound commit, demands that it stays shown, and closes each store | Stricter. The same syncs fail, and its case with a kill still shows the open fault, so the closing hides nothing |
| 657de44a and 460c760e delete later-pool-address-leads-to-a-rival.py and mixed-releases-always-conflict.py, with their rigs | Sound. Each showed a fault that is now fixed. `TestALaterAddressLeadsToNoFormerHostsWhileOneRelayHasATrueRecord` and `TestAConflictThatMixedReleasesWouldRepeatAsksForAnUpgrade` demand the fixes, though the second runs this program at two levels, and not the earlier release |
| bfa882e2: the lab's growing strands no longer send a refused batch again without end | Stricter. A refusal now uses one of a step's three tries |
| 0eb78f53: `newPayday` takes its sizes as arguments, and its hosts have a slate | As strict. `TestThinRelaysRecoverOnceAPeakHasPassed` keeps its sizes, load, seed and limits, and restarts no host |
| Cases or checks are added to `TestWhatTheServerlessClientLinesUpBehindAFailedBeginDoesNotCommitAlone`, `TestAMisspeltDirectiveIsRefused`, `TestAGraftMakesNoReaderOfTheCatalogConflict`, `TestASchemaInTheOrderOfItsMakingHasNoSystemTables`, `TestACopyIsNotReadUntilItHasWhatALiveQueryShowed`, `TestARelayGetsItsCertificateByACMEAndKeepsIt`, shell.txtar, the courier's transcripts and the calls on a troubled disk; two new scripts are listed as expected to fail | Stricter. The old cases keep their inputs and outputs |
| Mechanical: helpers and constants in the tests of outgrown live queries, little memory, the pools' packet filter and the light device's world; `quiet` moves to a file that the race detector builds; the transcripts' new commands; a delay in the fake relays that is 0 unless set | As strict. No assertion, limit or fault changes |
| 9d26c148: 4 of the 9 cases of `TestAScriptsStatementTakesEffectOnceWhateverWritersAreTried`, and one of the two in each of `TestAScriptsTriggerCannotRollBackForARowThatIsSkipped` and `TestAScriptSkipsNoRowForWantOfAWriter` (all newer than b063cec2), demand a refusal, where they demanded the rows | **Looser, and justified.** These scripts were imported correctly, and now are not imported at all. But the search that took them [could drop a good row unseen](bugs/import-drops-a-triggers-rows.md), a refusal stores nothing wrong, and the manual and the changelog state it. The cases with `=`, or with no `IGNORE`, keep their inputs and rows, and a case with `coalesce` and a test of two authors are new. No test bounds the refusal, which is decided for the whole script and not for the statement's tables |
| ea742045: `TestTheRecoverersQueuedWritesWaitForTheRestoreOfANewerExport` also names a device before its restore; a new script is listed as one that may fail | Stricter. The write must now also wait through a change of the schema, and all four cases keep their assertions. The script pins an open fault, and replaces no test |
| a6a709f9: on a device with no copy, `TestADeviceThatAGivenUpRecoveryAdmittedAgainKeepsItsWritesInOrder` (newer than b063cec2) logs a revived write's late commit, where it failed | **Looser, and justified only as the marking of an open bug.** The test was right, and the fault remains. It comes only in some runs, so it can't be demanded. The case with a copy is as strict. But with no copy the test no longer guards the order of writes, and won't say when the fault has gone |
| d89d4ba2, 12a9fb1b: cases are added to `TestAScriptSkipsNoRowForWantOfAWriter` and `TestAMisspeltDirectiveIsRefused` | Stricter. Nothing is changed or removed |

## Since the fifth release

### libSQL clients and exact answers

| Change | Why, and what replaces it | Verdict |
|---|---|---|
| `TestNoLostReplyLetsTheRestOfATransactionCommitAlone` has its stray batch's unconditional `COMMIT` back | 84b9d83a had eased it needlessly | Stricter. The batch no longer spares the node by a condition of its own |
| `TestWhatTheServerlessClientLinesUpBehindALostBeginDoesNotCommitAlone` is no longer expected to fail | It demands that `BEGIN` fails at the strand's own URL, and that nothing commits behind a lost one at `tx/`. A lone write at the own URL still commits, [as it must](transactions-or-lone-writes.md#what-no-node-can-fix) | Stricter at `tx/`. It was looser at the own URL, where it no longer played the lost `BEGIN`, so nothing showed the remainder. `TestAStatementBehindABeginThatNeverArrivedCommitsWhereLoneWritesDo` now does |
| `TestAWrongStatedURLIsRefused` is deleted | The header is gone | As strict. Nothing reads the header, so it can mislead nobody |
| `TestAServerlessClientThatStatesNoURLBeginsNothing` becomes `TestTheServerlessClientBeginsNothingWhereItMayWriteAlone` | It also demands that what follows a refused `BEGIN` is refused, so it ends each with `COMMIT` or `ROLLBACK` | Stricter. Every old way to begin is still refused, and now what follows it too |
| `TestAClientThatStatesItsURLNeverSplitsATransaction` becomes `TestAClientAtTheURLForTransactionsNeverSplitsOne`. It, `TestNoLostReplyLetsTheRestOfATransactionCommitAlone`, `TestAClientThatCannotSeeItsCommitFailStaysInItsTransaction`, `TestTheServerlessClientCanPrepareItsWayOut` and the transactions of clients/js/{serverless,ended}.test.js connect at `tx/` | They were redirected there. Their lone statements use a second connection, or a transaction. The faults are the same | As strict. The old ones were at `tx/` from their `BEGIN` on, and meet the same faults there. The lone write that followed a `ROLLBACK` is now forbidden on that connection, and a whole transaction shows that it works again |
| `TestNoRefusalInsideATransactionLetsTheRestCommitAlone` runs at `tx/` and `mixed/`. `TestWhatTheServerlessClientLinesUpBehindAFailedBeginDoesNotCommitAlone`, `TestNothingCommitsBehindABeginWhoseStrandCouldNotBeOpened`, `TestTheServerlessClientKeepsNoSettingForALaterCall` and their twins in serverless.test.js run at `mixed/` | They need both kinds on one connection. At `tx/` the new rule would pass them even with no hold | The first is stricter, as it has both URLs. The rest are as strict: `mixed/` takes lone writes as their old URL did, so only the hold can pass them |
| `TestAQueryOfTheSettingsSeesThatItsConnectionHasForeignKeysOff` is no longer expected to fail | It demands 0 or `invalid`, at each level and in each kind of transaction | Stricter. It asked for the wrong answer, and now allows none in five forms. A write must still get the exact value |
| `TestAJoinWithAStarAndARowIDListsNoSystemTables` (expected to fail), `TestAQueryOfTheCatalogByRowIDMayNameItsColumnsInEveryWay` and one case of `TestAJoinThatNamesARowIDListsNoSystemTables` become `TestAQueryOfTheCatalogThatWouldListSystemTablesIsRefused` | Those forms saw the system's tables, and are now refused | As strict. Each form is still pinned, now to a refusal, and the form that the refusal advises must work. Six queries that filtered the system's tables out themselves got right answers before, and are now refused |
| `TestAMigrationRevokesAgainAfterARestore` is deleted. `TestAFailedMigrationChangesNoRoleAndARestoredStrandMigratesAgain` and `TestOnlyAnAdminMakesTheChangesOfRolesThatARestoredCountSkipped` give their repeated files new numbers | No migration runs twice under one number, which `TestNotEvenAnAdminRepeatsAMigrationThatWasRestoredAway` demands | The two are as strict. The deletion was looser: nothing tried a revocation again after a restore. `TestARevocationOutlastsARestoreAndIsNotMadeAgain` does. Under its new number such a file is refused until the revocation, which still stands, is taken out |
| `TestWhatJSONCannotHold` demands a blob, where it demanded U+FFFD | Text is never altered | Stricter. It demands the very bytes |

### The outbox

| Change | Verdict |
|---|---|
| `TestTheLatestDismissedCommitsOutlastRestarts` dismisses 298 writes for 266, and demands 288 entries that count all 298. It demanded 256, with the rest dropped, which was the bug | Stricter: it also demands the exact count |
| `TestAwaitingADismissedWriteSparesThoseThatARecoveryHasLost` deletes the dismissed write's trace. A write that is listed again now stays `maybe_undone` and asks nobody, so only one with no trace still sends the cancellation that the test is about. Its faults and assertions are the same | As strict. Without the deletion it would no longer reach the cancellation |
| Deleted with the reckoning that they tested: `TestNoWrongClockShortensAKeyedWritesWait`, `TestAWriteIsSentWithADateThatNoDelayChanges`, `TestAWriteThatWaitsInAPausedMachineGrowsOld`, and the expected failure `TestAWriteThatIsQueuedAfterARebootGrowsOldInAPausedMachine`. The outbox reads no uptime now. `TestAWritesPositionIsNeverRaised` demands what a level-4 leader goes by, and `TestNoClockOfTheDevicesMakesAWriteLookYounger` the date for an older one | As strict against paying twice, since no clock is left to be wrong. **Looser in one respect, and not made strict:** they demanded that a leader of level 3 run a fresh write from a device that had been offline for long. It now rejects that. Only the device's clock could tell such a write from a repeat, which was the bug. The changelog has the upgrade step, and `TestAQueuedWriteThatOutwaitsItsKeyIsNotRunAsNew` demands it of level 4 |
| `TestAnEntryAnswersForItsKeyOnlyWhileTheStrandWould` becomes `TestAWriteIsMergedOnlyWithAnEntryThatHasNoVerdict`. Its case of a young committed entry now demands a new entry, by the new rule. The cases of former members stay, and one of an automatic key is new | As strict, by the new rule. It adds a rejected entry. `TestAQueuedMisuseOfAKeyDoesNotBarItsTrueRepeat` and the browser's upgrade count the payments of the new entry |
| `TestAnExpiredKeyIsFreeThoughNothingHasSweptItAway` becomes `TestNothingRunsUnderASpentKeyUntilItIsForgotten`. It demanded that an expired key be free, which the new rule forbids. Its four ways, and six more, now demand `spent` with the first commit's position, and then a second payment once the key is forgotten | Stricter: ten ways for four, each with the position |
| `TestARepeatThatIsQueuedLateInItsKeysLifePaysOnce` demands `spent` with the first commit's position, where it demanded `committed`, and still one payment. It and `TestAPhoneThatHasOnlyWatchedForLongCanQueueOffline` run with and without a standing order to forget | The first is as strict. The second was looser, since only keyed commits make the order act and it has none, so nothing could be refused. `TestAPhoneThatStaysInTouchKeepsAheadOfAStandingOrder` is its strict form |
| `TestAnEarlierReleasesRepeatPaysOnceThoughItsClockWasFast` is no longer expected to fail. It demands one payment, with and without the order, and its entry also loses its positions | Stricter: one payment where it expected two, and it checks the state |
| `TestAQueuedRepeatPaysOnceThoughTheClockWasFastOnlyOffline`, `TestAPhoneThatOnlyReadsMayQueueAKeyedWriteBetweenReboots` and `TestAPhoneThatOnlyWatchesMayQueueAKeyedWriteBetweenReboots` give the standing order, since without it no key would be dropped. Nothing else changes | The first is as strict. The other two were looser, as the order never acts in them. `TestAPhoneThatStaysInTouchKeepsAheadOfAStandingOrder` is their strict form, with and without a copy |
| `TestEachShorterLifeOfKeysEndsWithItsOwnKeys` has its own copy of the reader, which only older leaders now have. Its cases are the same | Out of date: the test has since been deleted. See [the ledger](#the-ledger) |
| The browser's test of an upgrade runs from both b063cec2 and a54737ec, and adds a queued and a direct repeat | Stricter: the same checks from two releases, and two more repeats against the same sum |

### Choices, removals and outlines

| Change | Why, and what replaces it | Verdict |
|---|---|---|
| `TestADeviceThatAGivenUpRecoveryAdmittedAgainKeepsItsWritesInOrder` fails again for a late commit | a6a709f9 had it log a true bug, which is now fixed | Stricter. It is the test from before a6a709f9 |
| `TestAGuestIsBarredThoughItsHostCrashesAsItLeaves` is added | 384ed960 had replaced `TestAGuestIsBarredBeforeItsHostLeavesIt` with a test that doesn't crash. With the eviction's note planted after the leaving, the new one fails 3 runs of 3 | Stricter, as an addition. Its image has unsynced writes too, so it is a kill and no power cut, but the test that it makes up for read only memory |
| `outvoted`, in the pools' tests of clocks, loses the 5 s that a72c966f added | The wait wasn't needed | Stricter. The third voter stops 5 s sooner, as it first did |
| `TestAChoiceKeepsOutStorageThatTheOtherHistoryRemoved` and `TestTwoRemovalsAtOnceLeaveAHolderOfAllTheHistory` are no longer expected to fail | They demand the fix. In the first, the stolen device writes and removes all through the choice | Stricter. The second also goes back to the history's start, and the first demands that the stolen device never commits |
| `TestAStrandThatHasGoneOnIsNotAbandonedForADeadRecovery`, `TestHostsThatARecoveryHasRemovedKeepTheirLaterCommits`, `TestAHostThatOnlyTheLosingHistoryRemovedCanBeAddedAgain`, and three tests of pools that go back to the old history, choose with `Readmit` | The plain choice now stops there, and they first demand that it does. `chooseOldWithoutClosing` adds `Readmit` only if it is asked for | Looser as changed: any refusal that offered `--readmit`, or in the pools any `invalid`, was taken for due. Now each demands the devices that must be named, or that the other history can't be read, which is also all that `chooseOldWithoutClosing` yields to. As strict now |

### An only voter's witness

| Change | Why, and what replaces it | Verdict |
|---|---|---|
| `TestARelayThatIsThreeSecondsAwayWitnessesAnOnlyVoter`, `TestAnOnlyVoterThatIsRolledBackWithNoMarkInReachLosesNoCommit` and `TestAnOnlyVoterThatIsCutOffFromItsRelaysAndItsCloneSpendACreditOnce` are no longer expected to fail | They demand the refusal | Stricter. Each demanded the loss, and now demands its refusal. Two also demand it after a second start, or once the relays are back |
| Those, and every other case of an only voter in `receipts_test.go`, give the strand a second device | A strand of one device now commits alone, so **its rollback within a mark's lag is no longer noticed.** The tests are `TestAnOnlyVoterThatIsRolledBackPastItsLastAnswerIsNoticed`, `TestAnOnlyVoterThatLosesPowerAtAnyMomentOfACommitGoesOn`, `TestAMachineThatIsResumedFromItsMemoryFindsItsLaterMark`, `TestAMachineThatIsResumedBetweenReadingAndFilingItsMarkIsNoticed`, `TestAnOnlyVotersFirstCallAfterARestartWaitsForADistantRelay`, `TestAnOnlyVoterWaitsForARelayThatAnswersWithinTwoSeconds`, `TestAnOnlyVoterAsksADistantRelayThoughANearOneHasAnswered` and `TestAnOnlyVoterThatItsRelayHasAccusedRefusesInTime` | As strict for strands of two devices. **Looser for a strand of one,** by the new rule, and it can't be otherwise while that commits offline. `TestAStrandOfOneDeviceNoticesARollbackOfMoreThanItsLastMoments` now bounds that at 1.2 s |
| Two cases of `TestAnOnlyVoterThatIsRolledBackPastItsLastAnswerIsNoticed` demand a refusal during the outage, where they demanded a commit | The new rule | Stricter for safety. The rollback and its check are the same, and the refusal must be prompt and final |
| `TestAnOnlyVoterWaitsForARelayThatAnswersWithinTwoSeconds` demands that a commit takes two of the mock's delays, for three | The mark is no longer read first, and a filing takes two there | As strict. The bound is still the least time in which a mark can be taken, so a commit that skips it fails |
| `TestAnOnlyVoterWaitsOnceForRelaysThatAreGone` is deleted | It demanded the fallback. `TestAStrandOfOneDeviceNeedsNoRelay` allows no wait at all, and `TestAnOnlyVoterWithNoRelayInReachRefusesForGoodAndQueues` has the other strands | As strict. The first allows no wait where the old one allowed 2.5 s, and the second demands the opposite rule |
| `TestAnOnlyVotersBackupWaitsForTheRelayThatSawItsLaterWork` has the original refuse until its relays are back | It has rebooted with two of three down | Stricter. It adds a refusal, and still demands the commit |
| `TestAMemberThatSharesARelayWithAMajorityCommits` vouches for an only voter once the upheaval is over | In seed 5 it has lost power, and listed relays stay dead | Was looser: it vouched for every only voter, which would hide one that waits for nothing. It now vouches only for one that refuses while a listed relay is dead or blocked. Another reader found that form (18caa6ad) stricter, but still loose: it would hide a voter that waits for every relay though it has not rebooted. See [below](#the-last-known-losses) |
| `openSaving`, in `tests/history`, vouches for an only voter at its start | Its relay keeps no marks, so the start would wait, and the tests could not roll it back unnoticed | As strict. It changes only the set-up of an unnoticed rollback, and no check |
| `TestTheFateOfADisk` also demands `Unmarked` | A new field | Stricter |
| The simulator and `strandlab faults` (`only-voter-rollback`) roll an only voter back | They never did. Their checks are the same | Stricter. These are added faults |

### Relays' names

| Change | Verdict |
|---|---|
| `TestAConnectionFollowsItsRelaysName` and `TestADeviceTakesLeaveOfTheAddressThatANameHasLeft` have the relay's key answer at the new address before they demand the move and the goodbye, since moving sooner was [the fault](relay-names.md). The second also demands that nothing is sent before. The first counts two look-ups, one for each family | Stricter. The same move and the same two packets are demanded, and none before |
| `TestARefusedStreamLeadsToANamesNextIPAddress` and `TestASilentStreamLeadsToANamesNextIPAddress` have the first IP address take connections, where a name that can't be looked up made the first dial fail. A dial now passes a closed port by itself, so they would have passed untested | As strict. The first address now takes the connection, so only the rotation can pass. The counts of dials are the same |
| Mechanical: the arguments of `datagram.Dial` and `announced`; the fake resolver of `relayconn` answers only for IPv4; `check` in `mesh` is shared | As strict. No assertion changes |

### Restores and backups

`restore` refuses an export of lost commits, so the tests of "recover, then restore a newer export" stopped at that. Each keeps its faults and its counts, over `backup` and `recover --from`. Where the old one demanded `maybe_undone`, the new one demands the true verdict. Where the old one restored after the phone had followed, the new one recovers again with `--overrule`.

| Was | Is | Verdict |
|---|---|---|
| `TestAnExportThatIsRestoredAfterARecoveryPaysNothingTwice` | `TestABackupPaysNothingTwice`. Its case of a waived dump now demands only that the waiver works, in `TestLostCommitsAreNotRestoredWithoutTheirKeys` | Stricter for the export: the same three writes and sum, and the first commit's position. **The dump's case was looser,** since nothing counted payments after a waiver. `TestAWaivedDumpPaysNoQueuedWriteTwice` now does. The rest of that case can't come back, by the new rule: a waived file lists no keys, so a direct repeat runs, as the refusal warns, and a later queued write may be `maybe_undone` |
| `TestARestoredWriteWhoseVerdictWasNeverHeardDoesNotRunAgain` | `TestABackedUpWriteWhoseVerdictWasNeverHeardDoesNotRunAgain` | Stricter. It demands `committed`, and then the old `maybe_undone` after a dump |
| `TestARestoredWriteOfAMemberWhoseAdmissionWasLostIsNotCalledRejected`, `TestARestoredKeyHoldsForADeviceThatCameBackAsANewMember`, `TestARestoredKeyHoldsForAKnownMembersDeviceThatCameBackAsANewMember` | `TestABackupKeepsTheAdmissionAndTheKeysOfADeviceThatTheRecovererNeverKnew`. The device keeps its member, and so needs no link | Stricter. The repeat, the withdrawal, the count with a queued repeat and another member's use of the key are all kept, for both kinds of device, with the true position |
| `TestADirectWriteInDoubtIsNotCalledRejectedBesideItsRestoredRows` | `TestADirectWriteInDoubtIsNotCalledRejectedBesideItsRecoveredRows` | Stricter. Both orders stay, and end with `committed` |
| `TestAKeyThatIsWithdrawnBeforeItsRowsAreRestoredIsNotCalledRejected` | `TestAKeyThatIsWithdrawnBeforeItsRowsAreRecoveredIsNotCalledRejected` | Stricter. The second withdrawal must give the first commit's position |
| `TestAResentWriteIsCalledRejectedOnlyIfNoRestoreMayHoldIt`, `TestAnUnheardWriteThatARecoveryRejectsIsInDoubtOnceItsFileIsRestored` | `TestAWriteThatARecoveryRejectsHasCommittedOnceItsBackupIsAdopted`. The first one's case that began by restoring an earlier lost export can't be set up | Stricter for the two cases that remain. The third needs a restore that is now refused |
| `TestAWriteIsInDoubtIfItsUndoingBringsBackAFileThatHeldIt` | `TestAWriteThatARecoveryRanAgainCountsOnceWhenItsBackupIsAdopted`. No export of this history can now hold a lost write, but by the waiver | **Looser,** since the waiver still allows that order. The old test is back beside the new one, with the waiver and its old demands, and passes |
| `TestTheRecoverersQueuedWritesWaitForTheRestoreOfANewerExport` | `TestTheRecoverersQueuedWritesCommitOnTopOfTheBackup`. Nothing has to wait now, so its three other ways of ending the wait are gone | As strict. The sum is the same, and the wait that the other cases ended is gone from the product |
| `TestAnExportOfThePastHoldsBackNoLaterWrite`, `TestAnExportOfTheMiddleOfABatchHoldsBackNoLaterWrite` (expected to fail) | `TestNoExportOfALostPastIsRestoredAndNoLaterWriteIsHeldBack` | Stricter. The case of one batch no longer pins a fault, and both writes must commit, once each |
| `TestADirectWriteThatIsRestoredAfterARecoveryKeepsItsKey` | `TestADirectWriteInABackupKeepsItsKey`. A rejection's key now holds too | Stricter. Each use of the key has its exact answer. The rejected write's guard would pass by the time of its repeat, so only the key can refuse it |
| `TestAnExportPassesOnWhatARestoreBroughtBack`, and the script `second-restore-forgets-a-phones-first-member.py` | `TestTwoRecoveriesFromBackupsPayNothingTwice`, in four orders | Stricter. The old faults are one of its orders, with one more lost write |
| `TestARestoredWriteOfAnEarlierRunDoesNotRunAgainFromABackup` | `TestABackedUpWriteOfAnEarlierRunDoesNotRunAgainFromARestoredPhone` | As strict. The faults and the sum are the same |
| `TestALostWriteThatALaterOnePassedOverIsNotCalledRejectedBesideItsRows` | The same name, in both orders | Stricter. It demands `committed` for both writes, and now counts the payments |
| `TestARestoreKeepsTheKeysOfAMemberWhoJoinsAgainByTheSameLink` | `TestAMembersKeysOutlastItsUsedLinkInABackup`. The link stays used | **Looser.** It dropped the second voter, without which the link ends anyway, and took any error for the refusal. It now has both back |
| `TestADismissedWriteIsNotCalledRejectedBesideItsRestoredRows` | `TestADismissedWriteIsNotCalledRejectedBesideItsRecoveredRows` | Stricter. It demands `committed`, and that nothing is listed again |
| `TestLostCommitsAreNotRestoredWithoutTheirKeys` | The same name. It demands the refusal of any such export, whole, dumped or edited | Stricter. It refuses more kinds of file, and still demands that an older one is restored |
| `TestAnExportOfAnotherHistorySaysNothingOfWhatItHolds`, `TestARestoreOfAnotherHistorysFileDoesNotKeepThisOnesLastMigration` | The same names. Each demands the refusal, and then its old result under the waiver | Stricter |
| `TestAQueuedWriteAfterALeapIsNotPaidTwiceByARestoreOnTheChosenRecovery` | The same name and sum. It demands the refusal | As strict. The refusal takes the place of the guess, and the sum is the same |
| `TestAQueuedWriteCountsOnceInAnyOrderOfTheWorstDay` | Its 12 seeds make the same draws, and accept only that refusal from a restore. In `TestAQueuedWriteCountsOnceOnTheWorstDayWithBackups`, 12 more recover from a backup, at once or after a recovery without it | **Looser.** Any restore could be refused, and any backup called needless, so a product that refused them all would have passed. It now demands each refusal exactly when the file's position calls for it, and passes on the same seeds |
| `TestAListOfKeysSaysFromWhereItIsWhole`, `TestAnExportThroughTheAPIHasItsKeys` | Deleted with the lists | Sound. They tested only the lists |
| `TestAnExportOverHTTPListsEachRunsWritesAndItsKeys` | `TestAnExportOverHTTPBearsItsMark` | As strict for what a mark still has. It compares it with that of the node's own export, as before |
| The lab's new fault `recover-from-backup` waited for its stopped members | It [names them as lost](backups.md#measured), since the wait took 29 s of a request's 30 | **Looser.** The product was mended first, but nothing then timed that wait. `TestARecoveryFromABackupWaitsUnderHalfAMinuteForSleepingMembers` now does, with the same limit, on the virtual clock |
| That fault loaded the surviving nodes a second time | It loads only the new device | As strict. The test was wrong, since it audited while a load that it couldn't stop went on. The survivors' first load lasts until the audit, and no check changes |

### A pool's address

| Change | Why, and what replaces it | Verdict |
|---|---|---|
| `known-issues/pools/one-quick-relay-of-three-leads-to-a-rival.py` is deleted | `TestOneQuickRelayOfThreeLeadsToNoRival` plays it on the real transport with a virtual clock, and demands the refusal | As strict. It has the same three relays, a longer delay and a cut besides, and three tries. It no longer runs real processes |
| `TestAPoolsAddressOutlastsItsRelayOnANodeThatHasTheNewOne` becomes `TestAPoolWhoseRelayHasGoneNeedsItsNewAddress` | It demanded that an address works with none of its relays, which the rule now forbids. It demands the refusal, and that the new address works | Looser in what must work, by the new rule, and stricter in what must be refused. `TestAnAddressWorksBesideOneDeadRelayOfThree` holds the rest |

### A start on a failing disk

| Change | Why, and what replaces it | Verdict |
|---|---|---|
| `TestAPositionOutlastsAKillDuringAFailedSyncOfThePulse` moves from `store` to `replica`, and is no longer expected to fail | The replica decides what is shown. With the same faults, it demands a refusal, that another strand is read, and the commit once the disk works | Stricter. It demanded the fault, and now demands its absence, and that the refusal is no wider or longer than needed |
| `TestAPositionOutlastsARestartWhileSyncsFailAndAPowerCut` demands a refusal while syncs fail, where it demanded the older state | The new rule. What it demands afterwards is the same | As strict. No older state may be shown now, and the checks after the cut are the same |

### The ledger

| Change | Why, and what replaces it | Verdict |
|---|---|---|
| `TestARepeatThatWasQueuedBeforeTheUpgradePaysOnceThoughItsKeyHasExpired` is no longer expected to fail | It demands that the repeat isn't run. It has moved to package `ledger`, as have `TestAnotherPaymentWithHalfOfTheDigestIsNoRepeat` and `TestACommitFarIntoAnOldRequestIsFound`, which demand the same as before | The first is stricter, and also checks that the key is gone. The other two are as strict |
| `TestAWithdrawalThatMayHaveMissedAnOldCommitSaysSo` ends with `spent`, where it ended with `rejected` | Its key's life is over by then | As strict: it demands the exact reason |
| `TestOldRowsLastTheirTimeAndAreThenNoLongerLookedFor` becomes `TestOldRowsAreErasedAfterTheirLifeAndGoOnlyWhenForgotten` | Rows no longer go by themselves. Its first check asks the ledger, where it asked `Verdicts.Cover` | Stricter on the rows, which it counts and searches for results. It was looser in leaving `Cover` untried on such a state, which `TestAStateOfTheFirstReleasesCoversAQueuedWriteByItsKey` now does |
| `TestALostCommitIsDatedByItsOwnRecoveryAndTheStrandsTime` and `TestEachShorterLifeOfKeysEndsWithItsOwnKeys` are deleted | No write is dated, and there are no eras. `TestAWriteRunsAtMostOnceAndEveryVerdictIsTrue` crosses recoveries and changes of life | As strict: what they tested is deleted, and a lost commit's resend is still tried late and after a forgetting |
| `TestAQueuedWriteThatOutwaitsItsKeyIsNotRunAsNew` runs each case with and without a forgetting | A repeat after its key's life is `spent`, where it was rejected, or committed in the second life. So the six cases of that second life become three of a live key. A new key runs however long it has waited, unless keys were forgotten. Every case now counts the payments | Stricter in its counts and forgettings. It was looser in dropping a longer life and two wrong clocks while the key answers, which are back as three cases of a live key |
| `TestAShorterLifeAppliesOnlyToLaterKeys`, `TestAResendThatOutlivesItsKeyPaysOnce` and `TestKeysDatedByAFastClockDoNotKeepLaterOnes` have an admin forget keys | They need a key to be free or dropped. The first also demands `spent` before that, and two that live keys outlast it | Stricter: each keeps its counts, and two also repeat live keys after the forgetting |
| `TestARejectedDoubtShowsAnotherDevicesRepeatButNoLaterUseOfItsKey` becomes `TestARejectedDoubtShowsItsRepeatFromAnyDeviceHoweverLate` | The same write under the same key is the doubt's repeat at any age. It also demands one payment | As strict, by the new rule, and it now counts |
| `TestALostCommitIsSentAgainOnlyWhileARepeatSinceTheRecoveryWouldBeKnown` demands that the late write commits | A repeat would still be known. A third case forgets keys, and demands that it doesn't run. All count the payments | Stricter: it counts, and the refusal is still demanded where it is needed |
| `TestAWriteRunsAtMostOnceAndEveryVerdictIsTrue`, which is new, waits for the sweep after a forgetting | Seed 47 failed in one run of five, since [the model's clock leapt inside a batch](ledger.md#the-model). Its seeds, steps and checks are the same | As strict. A real clock never leaps inside a batch, and the sweep is still crossed with a crash by `TestForgettingGivesBackTheRoomOfAnIdleStrandsKeys` |
| `TestTheUpgradeRefusesOnlyWhatItMust`, which is new, demands a horizon 30 days before the last key of a strand that has had none for long, and none for one that had keys only when young | It demanded the rise's own position, which refuses more than is needed. `TestNoRepeatOutlivesItsKeyUnnoticedAtTheUpgrade` holds every horizon to paying once | Stricter in what must run, and the new test guards the other side. But it also moved its case from 50 days of keys to 80, unsaid. That case is back beside it. Its horizon is only 18 days before the last key, since the first releases' rows may have gone until then |
| `TestAnUpgradeThatCountsAsAForgettingIsACommitOfTheHistory` and `TestKeyedWritesOfEveryReleaseCountOnce`, which are new, demand that a waiting write with a new key commit if no key has been stored that could have dropped another | They demanded a refusal that isn't needed. Each keeps that refusal and its counts in a case that needs it: a late withdrawal in the first, and a forgetting in the second | As strict. Each has one more case, and every case demands an exact state and count. The second now refuses only after an admin's forgetting, so the first alone has the upgrade refuse |
| `TestAWriteRunsAtMostOnceAndEveryVerdictIsTrue` also demands that a spent key tell whether its commit has been undone | It failed that | Stricter. It adds a check, and changes none |

### CI's lanes

| Change | Why, and what replaces it | Verdict |
|---|---|---|
| The `long_faults` step runs three faults for every four cores, and not all at once. Its faults, seeds, rates and limits are the same | It has 8 cores, where it had 32. With all 13 on four cores, `evict` and `full-hosts` [failed](ci-lanes.md#what-went-wrong) | As strict as the release: a fault has 1.3 cores, where it had 2.5, though fewer share the disk. But the number was chosen after two failures at 0.3 cores that nobody traced, so those are now an [open lead](open-leads.md#not-traced) |
| The race step runs three tests for every four cores, where it ran one for two. Every step has 4 or 8 cores | [Steps run side by side](ci-lanes.md). No test's limits, timing, workload or seed changed | As strict. Tests have less processor each, and a race after `PASS` still fails the step by the exit status. With 4 or 8 threads for 32, an order that needs more at once is rarer |

### The lab's leaps and admins, and a hung disk

| Change | Why, and what replaces it | Verdict |
|---|---|---|
| `checkFeed` accepts a gap only after a reboot, and only if leaps that leaders have logged lead from its start exactly to its end | Since 39472c2d any large gap passed after a reboot, with whatever commits it hid. With a feed that skips the first commit after a leap, seed 1 of `history` fails | Stricter. A gap must now match the logs to the position, so it can hide no commit and no export |
| `TestADiskThatHangsAmidWritesHoldsUpNoCallAndDeniesNoWrite` is added, on the real clock | cd49e0de had the virtual one's disk hang only when idle. Its only bound is that each call ends while the disk still hangs. It fails if `Await` does not wait for an entry that the disk is taking | Stricter, as an addition. It allows a call a minute past its deadline, so only the virtual one bounds the time |
| `strandlab faults` trusts a device only once a refusal has named it. It objects if that one is trusted already or holds less than the admin, or if a member's copy is taken unasked. The simulator trusts nobody | Since dc82b16c both trusted all. `TestARecoveryAsksBeforeItAdoptsAMembersReplica` is added, and objects to a recovery that trusts all. `TestRecoveryAdoptsTheBestReplica` objects to one that trusts none | Stricter. The audit is the same, and a needless refusal or an unasked adoption now fails. The new fault `recover-from-backup` still trusts all from its first try |
| Both choose by default. In half the runs that keep the old history, the recovered one first removes a voter. Only a refusal that names just that one is answered with `Readmit`, and the choice must give it | Since ce046e75 both readmitted all. The new draws change what follows them in each seed. The simulator's seed 10 caught the new plant `choice-readmits` | Stricter. A choice that readmits unasked, or stops for nothing, now fails. The seeds play other runs than before, as after any added fault |
| `TestStorageIsTakenFromAStrandWithAHistoryOnlyAsItWasChecked` makes its digests from an outline | The digest now says who leaves. Its steps and outcomes are the same | As strict. The missing, the empty and the outdated digest are each still refused, with the same codes |

### Found by whole runs of the checks

| Change | Why, and what replaces it | Verdict |
|---|---|---|
| The API's `TestOutbox` demands that a repeat under a key gets the first commit's position, where it demanded the same id | A repeat is merged only with an entry that has no verdict, so the old line failed whenever the commit came first. The balance must still change once | As strict, by the new rule. Both entries must commit at one position, and the balance changes once. `TestAWriteIsMergedOnlyWithAnEntryThatHasNoVerdict` still demands the same id where that is due |

### Turning points of witnesses

| Change | Why, and what replaces it | Verdict |
|---|---|---|
| `TestAMemberThatSharesARelayWithAMajorityCommits` vouches only for an only voter that refuses while one of its relays is out of reach | It vouched for any. Its seeds, faults and limits are the same | Stricter than that. **Looser than in the fifth release,** by the new rule: there such a voter had to commit unaided. It doesn't check that the voter has rebooted |
| Mechanical: `outliveHostsAt` calls `outliveHostsAfter`, and `newTown` keeps its relay's host | New tests need them | As strict. The old callers get the same relays and cuts |

### Changes that had no row

A reader who wrote none of this release's changes compared its tests and lab with a54737ec. Every test that is gone is named above.

| Change | Verdict |
|---|---|
| The session tests' `connect` greets at level 4, so all their packets are salted | It was looser for the packets without a salt, which every upgrade still uses: one test opened a few, and none met loss. `TestEachMessageArrivesWholeAndAtMostOnceWhateverThePathDoes` now plays its 150 seeds with both. The sizes are the same, so the tests of speed need only one |
| `TestMessagesThatAboutFillAPacketArriveWithOrWithoutASalt`, which was new, is deleted | Sound. It went with the form of salt that made packets longer |
| `TestAPoolsVoterFilesCouncilsOfEverySize` reads each council in two ways. `TestNoNameCanPassForAnother` has three more names. `TestACopyCrossesALinkTooNarrowForTrains` blocks TCP. The ledger's model has 30 more seeds, which reuse keys | Stricter. Each only adds |
| The simulator gives a strand that may have one voter eight chances of a rollback, beside 15 of other changes | As strict in its checks. Such seeds play other runs, with fewer of the other changes |
| The lab's crowds empty a kept network's ledgers before a run, hold no handles to strands, and give hosts and relays cores of their own | As strict in the audit, which is unchanged. The load on a kept network is lighter, so its speeds don't compare with earlier ones |
| `known-issues/run.py` runs a script for every core, where it ran one for two, and builds no old release | As strict. Every script must still show its fault, and none uses that release |
| The `upgrade` step starts from three releases, for two. `pulse` and `ledger_plants` are new steps | Stricter |
| Mechanical: `OpenBackup` becomes `OpenRestoreFile`; packets are sealed with the time; `freePorts` holds its ports; `freeze` and `returnWithGap` are split | As strict. No assertion changes |

That reader also judged the forms that earlier second readers had written in place of looser ones.

| Form | Verdict |
|---|---|
| `chooseReadmitting`, `chooseOldWithoutClosing` and the pools' `chooseOld` | As strict as the fifth release's, and they add a refusal. The first demands exactly the devices that are named. The pools' would let the refusal name more |
| `TestARevocationOutlastsARestoreAndIsNotMadeAgain`, `TestAWaivedDumpPaysNoQueuedWriteTwice`, `TestAWriteIsInDoubtIfItsUndoingBringsBackAFileThatHeldIt`, `TestAMembersKeysOutlastItsUsedLinkInABackup`, `TestAStateOfTheFirstReleasesCoversAQueuedWriteByItsKey`, and the three cases of a live key | As strict as what the new rules leave of the old tests. Each demands an exact state, count or refusal |
| `TestAPhoneThatStaysInTouchKeepsAheadOfAStandingOrder` | Stricter: five ways to stay in touch, on both kinds of phone, while others' keys make the order act |
| The worst day's `mayRestore` and its backups | Stricter. The file's position decides whether a refusal or a success is demanded |
| `TestARecoveryFromABackupWaitsUnderHalfAMinuteForSleepingMembers` | As strict in its limit. It has no load and no real processes, which the lab's wait had |
| `TestAStatementBehindABeginThatNeverArrivedCommitsWhereLoneWritesDo` and `TestAStrandOfOneDeviceNoticesARollbackOfMoreThanItsLastMoments` | Sound, but each only marks where a promise ends. A strand of one device is still held to less than in the fifth release |

### An only voter's warning

| Change | Verdict |
|---|---|
| `TestAMachineThatIsResumedTwiceRepeatsNoNonceAtARelay` was expected to fail, and now demands that no nonce repeats. `TestPacketOfAnotherVersionIsToldThisOne` and `TestRelayOfAnotherVersionIsExplained` used version 3 as the unknown one, and now use 4 | As strict. The first now seals with one key, counter and clock on both sides, and the others only name the next unknown version |
| `TestBackgroundWorkLeavesMostOfThePool` demanded that exactly 682 live queries run at once, which took 2 GB. `TestFewLiveQueriesRunAtOnceAndSlowOnesDelayNoQuickOne` replaces it: at most 32 at once, all finish, and a quick one never waits | Stricter. The bound falls from 682 to 32, all must still finish, and the quick query's wait is a new demand |
| `TestLiveQueriesTakeTurnsThatNoneCanKeep` demanded that a short live query run with no turn. Every run now waits behind payments, so it demands that even `SELECT 1` waits, where it asked that of a scan | As strict, of a rule that was changed on purpose. A scan must still get past three endless queries, and the turn be given back |
| `TestBusyHostsRecoverSoonAfterOneOfThemHasRestarted` and `TestThinRelaysRecoverAsSoonAsAPeaksPaymentsHaveEnded` were expected to fail. With letters both pass, and they now demand over nine tenths of the share before. Their loads are unchanged | The first is stricter. The second had become empty, since twice the usual load no longer fills the relays (next row). Its peak is now four times too, and it passes |
| `TestThinRelaysRecoverOnceAPeakHasPassed` demands that its peak fill the relays, which twice the usual load no longer does (88% paid within a second). The peak is now four times the usual load, and the limits are unchanged | As strict. The relays must still be filled, and must recover from a larger peak in the same time |
| `TestAWriteThatLosesItsRelayOnTheWayIsInDoubtAndHoldsNoOtherThere` forbade any warning with the word "disk". A new warning names the relays, and offers `--trust-disk`. The test now demands that one, and forbids any other with the word | As strict. Any warning that blames the disk still fails it, and so now does the lack of the one about relays |
| `TestAMachineThatIsResumedTwiceRepeatsNoNonceAtARelay` was expected to fail, and now demands that no nonce repeats. `TestPacketOfAnotherVersionIsToldThisOne` and `TestRelayOfAnotherVersionIsExplained` used version 3 as the unknown one, and now use 4 | As strict. The first has the same twins with its demand turned round, and also opens the packet. It covers only connections on which both ends salt. The others still use the first version that is unknown |

### The last known losses

| Change | Verdict |
|---|---|
| `TestARepeatPaysOnceThoughTheUpgradeCutsItsOldBacklogInTwo` was expected to fail. On the same set-up it now demands the refusal, and that the device's next write runs | Stricter. The set-up only gains the position of the device's admission, and the demand is turned round |
| `TestARepeatPaysOnceThoughARollbackAndAForgettingComeAtOnce` was expected to fail. On the same set-up it now demands `spent`, one payment, and that the phone's next write runs | Stricter. The set-up is the same, and it adds the next write |
| The ledger's model has its phones of level 4 send the marks that they have heard, as the real outbox does. Its demands are unchanged | As strict. Its phones have every mark where a real one may have only the latest, but that is the one which decides. Its wait for a sweep follows the row's new form. `TestAForgettingsMarkTravelsInLetters` has the real path |
| `TestSpentKeysLoseTheirResultsThoughNoNewKeyFollows` was expected to fail. It now demands that the results stay while the key is live, and go at an unkeyed write an hour later, where it had waited three. It no longer forgets the key, which `TestForgettingGivesBackTheRoomOfAnIdleStrandsKeys` does | Stricter. Results must now go with no forgetting, sooner, and across a restart, and the repeat must still be spent |
| `TestARecoveryNamesTheOutlinesThatWouldNotTellItOfRemovals` showed a removed admin let back in. As `TestARecoveryStopsForAnOutlineThatWithholdsARemoval` it demands a refusal on the same set-up, and then the same warning once the admin has answered | Stricter. It adds the refusal, and keeps the old demand |
| `TestAMemberThatSharesARelayWithAMajorityCommits` vouches for an only voter only if that has also lost power. Its seeds, steps and limits are unchanged, and all pass | Stricter. It vouches in fewer cases, and draws the same random numbers |
| The plant `lost-commit-places-a-backlog` is fitted to the new placing. Seed 12 still catches it, but as a write that ran twice, which it now demands in place of a standing payment that is called rejected | As strict. The same fault is planted, the same seed must catch it, and the finding is one of a write that ran twice |

### Seals

| Change | Verdict |
|---|---|
| `TestAnUpgradeFromTheFirstReleaseNeedsNeitherEveryVoterNorEveryRelay` makes its old folders by stopping today's program, which now leaves a seal that no such folder has. It takes the relays down before that stop, and not after. Its demands are the same | Sound. That release left no seal, so the old story had become impossible |
| The simulator's nodes have two relays, where they had one, and it draws three more changes: `outlastReboots`, and `useSealTwice` twice. `strandlab faults` draws `clean-reboots`, `sealed-rollback` and `sealed-clone`. So each seed now tells another story. No fault or check is gone | Sound. A rollback of the relays takes their registers back too. The earlier changes are each drawn a sixth less often |
| The known issue `core/five-voters-wait-after-two-reboots` kills its two hosts, where it stopped them cleanly. That no longer waits, as `TestABareMajorityGoesOnThroughCleanReboots` demands | Sound. It still expects the commit, in the case that still waits |
| The known issue `core/trusted-disk-waits-after-relay-move` passes, and is deleted. `TestATrustedDiskVotesThoughItWasOffWhileTheRelayChanged` tells its story, and demands the commit | Sound. It demands the same commit in the same minute, after a power cut, though on the virtual clock |
| `TestAStoringPhoneVouchesForItsDiskOnlyIfItsAppSaysSo` closed the phone cleanly, which now seals. Its two stories close it while the relay is down, and demand what they did. A third demands that a sealed phone votes | Sound. The phone without proof must still be refused |
| `vouch.txtar` kills the node that must then wait, where it stopped it cleanly. It also demands that a clean stop needs no word | Sound. Every earlier demand stands |
| `TestDropCutsRequestsThatAreWaiting` and `TestPagesGoUncompressedOnlyWhenWorkersAreScarce` occupied the donor's own workers, which are gone. They now occupy the one core of a stand-in for the budget, with the same timing and demands | As strict. Only the thing that is occupied has changed |
| `TestAWokenPhonePaysInAFewPacketsAndAsQuicklyWithAFollowerDead` allowed 6 packets, and failed one run in nine: where the keys put three voters at three relays and the phone asks all, a letter and a reply for each and for the payment are 8. It now allows those 8 | Looser by two packets, which the protocol needs in that case. Its wait is unchanged, and the mesh's own test still demands an exact count |
| The courier's transcript `no_quorum.txt` had a search at a crowded relay end with `no_quorum` after 4.6 s. That case is now two: a write that was kept from asking gets `overloaded` after 4 s, and one that was let through gets `no_quorum` | As strict. Both refusals are final, and come sooner |

### The transport

| Change | Verdict |
|---|---|
| `TestAHostForgetsTheSleepersThatItHasNoRoomFor` demanded that the sleeper used longest ago be the one forgotten. Sleepers are now folded, and any of them may make room, so it demands that two of three are kept, and that all three then reach the host, where it asked that of one | As strict on the bound and on recovery. The order of forgetting is gone from the product, and was promised nowhere |
| The lane in `TestEachStrandsMessagesArriveOnceAndInOrder` reports its unsent bytes, where it counted messages. The test demands the same | As strict. The real lane reports bytes |
| `gray` has two more cases, `leader:uplink` and `relay:large-loss`. The others draw the same faults from each seed, but for a bare `leader`, `follower` or `relay` | Stricter. A draw goes by the case's name, and no standard case can draw the new kinds |
| `TestAWindowHasItsTransactionsLimits` gave every case 1 s, so under the race detector those that must run out of memory ran out of time first. Only the cases about time have that limit now. Each demands the same error | As strict. The limit was set-up, each case demands the same message, and the two about time keep their second |
| CI's `pulse` step also demands that 70% are answered as soon as the pulse ends, where 8% were. Its 99% is still expected to fail | Stricter. One run in four gave 63% while hosts were paced by their fellows, and the eight since gave 97% or more |
| `TestBusyHostsBehindTwelveRelaysCarryACrowdAndRecover` is new. As first written it demanded 90% within a second, 5 s after twice the load, a restart and a stall. Runs gave 83 to 100% for the first two, and it demands 80%. After the stall they gave 0%, and 64 to 82% after 15 s. That part was left out of one commit. It is now expected to fail at 5 s, and demands 50% at 20 s | **Looser than first written,** and not because the test was wrong. Its least share of the crowd also fell, from 45% to 40%. 90% is met in only some runs, so the test guards against a collapse and does not show the target. The README lists the miss |
| `TestALiveQueryIsSentOnlyWhatHasChanged` allowed one change 2,500 bytes, and failed 6 runs of 60: its rows are random, and a piece may have 4,096. That change may now cost two such pieces more, and 40 further changes must average under 2,500 | **Looser,** and the old test was right. One change may cost 10,692 bytes, and a mean hides a rare long piece. e7e5593c has since mended the cutting, so that the worst of 12,000 changes had 1,530 new bytes. The limit of 2,500 is back, and passed 60 runs of 60 |
| `TestWokenPhonesAreToldTheTruthWhateverFails` demanded every `no_quorum` within 5 s, which seed 42 failed after a majority had answered in the midst of the request. It now demands any answer within 5 s while two voters are away, from 2 s after they went, and within 30 s otherwise. Its faults, load and seeds are unchanged | That form was not as strict: a request in an outage's first 2 s, or while links failed, could get `no_quorum` after up to 30 s. As the reader asked, the old limit is back for every write but one that was sent to a leader. That last form is **looser in one case:** a write that was sent may get `no_quorum` after up to 30 s, in an outage's first 2 s or while links fail. It is stricter in another, since later in an outage any answer must come within 5 s |
| `TestTheMachinesMemoryDoesNotProveASealedDisk` demanded that a clean restart with no reboot wait for one silent relay of three, which the last release did not. Now every relay of the seal is silent, while another shows the mark. Its demands are the same, and it still fails with the plant `slate-proves-sealed`. `TestACleanRestartWithNoRebootOutlastsAVoterAndARelay` has the old story, and demands that a later rollback be refused | **Looser,** by a rule that was changed on purpose. It demanded a wait for one silent relay, and now only for all. The guarantees have a wider exception to match: with no reboot, a silent relay doesn't count against those that lie. Three new tests and the model check what is left |
| Some twenty tests and the simulator's audit read a roster through `Get`, `Len` and `All`, where it was maps. `TestPackingKeepsEveryField` moved to the packed rows | As strict. Each line asks what it did |
| `TestAFoldedSleeperKeepsItsSessionAndItsFacts` sends a sleeper a feed's message with the lock held, where it asked for an answer. It still forbids a handshake | As strict. The other sleeper still makes a round trip |
| `slow.txtar` counted a million rows to make a slow commit, which under the race detector ran past a transaction's 5 s. It counts 30,000 there, and demands the same | As strict. The rows only make the commit slow, and a plain run still has a million |
| The planted bug `unvouched-verdict` removed one guard, and a later fix added a second. It now disables the test that both make, and the same finding is demanded | As strict. Either guard now stops the forgery, so only both together plant the bug. The plant no longer shows that the first is tested by itself |

### Changes that had no row

A model that wrote none of them compared the tests, the lab and CI with b93fcbfe. It ran nothing.

| Change | Verdict |
|---|---|
| 72d156bb: the twelve-relay test's stall charged 2 s for each packet that came within 20 ms. It now holds all packets for 2 s | **A lighter fault,** in a test that was new. The old form could stall a host for several times the 2 s that it meant, so it was wrong |
| dbe04888: CI's `pulse` step gave up the 99% that e3d0ab63 had made it demand | **Looser than that commit,** and stricter than at b93fcbfe, whose checks all stand beside the new 70%. The target is still not demanded |
| fbfa5081: the host in `TestAFullLinkRefusesNewcomersButNotStorage` keeps speaking, where it was silent | As strict. A silent host is now given only a few asks, which `TestLittlePilesUpForAHostThatStandsStill` demands |
| 5d11a1ef: `TestLaptopsThatTakeTurnsCommitInEachSpell` takes its laptops in another order | As strict. The old order shut down a laptop that was off, and started one that was on |
| a4a11423: `TestOnlyABusyHostGathersMuchGarbage` and `TestALargeHostGetsRoomForGarbageAsSoonAsItIsBusy` expect less garbage, and two of their cases allocate more slowly. The second reads the pacer's allowance, where it read what the runtime was told | As strict. They still demand exact figures, and the slower cases stay below the new cap. `TestALargeHeapIsCollectedLongBeforeTheRuntimeWouldHaveTo` checks what the runtime is told |
| `TestNoCrowdMakesARestLong` checks the shared rest, of the two that there now are | As strict. That is the old one, and the other is never longer |
| The roster's tests compare a pool's table by itself, and then the rest | As strict. It prints as an address within a roster, and a table that differs still fails |
| The plant `only-voter-unwitnessed` makes two edits, where it made one | As strict. The old edit matched two places, which a plant may not. It now plants the same bug at both |
| CI's `ledger_plants` step also runs the plants of visits | Stricter |

That reader agrees with the verdicts above on the thin relays' larger peak, the twelve relays' 80% and the woken phone's 8 packets. It adds two things.
No test demands the four packets of a payment whose voters share a relay, since the mesh's exact count is 6, with echoes.
And the simulator keeps its number of seeds, so its earlier changes of members and disks get a sixth fewer trials.

### The tests of collapse

| Change | Verdict |
|---|---|
| `TestThinRelaysRecoverAsSoonAsAPeaksPaymentsHaveEnded` is now part of `TestThinRelaysRecoverOnceAPeakHasPassed`, which had the same load, and keeps its demand. The later share must be 0.9, not 0.7, and that at the peak at least 0.3. That the peak fills the relays was inferred from a share of at most 0.6, which sound runs came within 0.02 of. They must now send 80% of their caps, with a share of at most 0.7 | Stricter on recovery, with the same load and the same spells. The ceiling of 0.7 is looser, but it only showed that the peak was too large, which the relays' bytes now show directly (91 to 92%). CI makes one trial of the peak, where it made two. Both old forms pass 3 runs of 3, with 0.48 to 0.50 at the peak and 1.00 after it. The new one's share at the peak was 0.44 to 0.53 in 40 runs, most of them cut short, and 0.36 and 0.42 in two |
| `TestBusyHostsBehindTwelveRelaysCarryACrowdAndRecover` demands 0.9 throughout, where it had 0.8, an expected failure 5 s after the stall, and 0.5 after 20 s. A second of the usual load now follows each measured spell, since the stall caught the last 8% of the one before it | Stricter. The added second also lets the hosts rest before the stall, but the old form has no need of that: in 3 runs it gave 1.00 at 5 s and at 20 s. It gave 0.91 to 0.92 after the restart, which bears out the 8%, and failed only because its expected fault is gone |
| That test's crowd is 250 a second, since 200 is often no longer too many (up to 94% paid within a second). It has 1,728 phones, not 1,200, which that crowd would use up. As before, 80 a second must pay within a second, which is now a share of 0.32 and was 0.4 | As strict: the same 80 a second must get through a larger crowd, and more phones hold the crowd back less. The share fell just after a run had given 0.38, but the product was fixed in the same commit, and the old form now gives 0.75, 0.83 and 0.88, close to its own ceiling of 0.9. The new one passed 4 runs of 4, but **its margin is thin**: with 35 more that ended after the crowd, the median was 0.67, and the lowest 0.38, 0.47, 0.48 and 0.50 |
| The liar in `TestALyingRelayHoldsADeviceUpOnlyBriefly` dropped the phone's packets, while its words bypassed the connection. So it seemed dead at a keepalive, which drew four pings and could free the phone early. It now answers pings, and drops what is for the host. The limits are unchanged | Stricter on time, since no keepalive frees the phone. The count of packets is spared four pings, which were not the hold's. Either form passes 200 runs of 200. With the fix to `search.go` undone the new one fails 1 of 200, so **it guards that fix only weakly,** as the old one did |
| The host in the relay's gate tests no longer takes a request for credit for a caller | As strict. That frame is new, and carries no visit |

### The tests that failed by chance

| Change | Verdict |
|---|---|
| The store's tests sleep for a nanosecond after they open one, so that on a virtual clock Pebble's start has finished | As strict. No fault or check changed. They no longer race Pebble's start against a failing `Close`, which by reading hangs only on a virtual clock |
| CI prints its reasons for failing last, and the browser's budgets give their figures when they fail | As strict. A step that did not run still fails the run, and the budgets are the same |
| The courier's `slow_link.txt` and `busy.txt` gained stories | Stricter. No earlier line changed |
| On one thread, the readers of `TestADismissedWriteDoesNotVanishFromARead` pause for a millisecond after each read. They had starved the sockets, and it ran out of time in 2 runs of 2. With more threads it is unchanged. Taking the snapshot before the outbox was planted: it fails 5 runs of 18 on four threads, and none of 3 on one | The same with two threads or more. On one it could only fail, and now passes without showing much |
| The tests of `strandlab` give it a shorter `TMPDIR`, with no test's name in it | As strict: only the folder's name differs |

### Large strands

| Change | Verdict |
|---|---|
| `TestAPhoneCopiesThePagesOfAWriteThatItsMemoryMightNotHold` demanded a copy, and is now `TestAPhoneTakesAWideWriteAsItsChangeAndKeepsNoneOfItInMemory`. It has the same write and crash, adds a wide deletion, and demands no copy and under 1 MB of pages in memory. `TestAFollowerWhoseDiskRefusesAHeavyEntryNeverAppliesItInMemory` has the cases that still copy | Stricter where the disk works. But no test then had a node go on from a refused wide entry to a copy, since the other one stops at the replica's error. `TestAPhoneWhoseDiskRefusesAWideWriteCopiesThePages` now has the old write, crash and demands, on a disk that fails once |
| `TestALargeProgramIsStoredInPartsAndSentWholeOrNotAtAll` gets the whole program by its id, where it took it from the list | As strict: the same bytes, from the call that now gives them |
| The known issue `operator/search-index-refuses-a-large-delete` no longer shows, and is deleted. `TestManyRowsLeaveASearchIndexByOneMergeAndLeaveNoWord` demands the merge on a smaller index, with no limit of time | Right to delete: the script passed three times of three. The new test missed [words that survived some merges](wide-commits.md#what-a-second-reader-found), which `TestAnEditOfAllRowsLeavesNoWordInASearchIndexWithEmptyLevels` now covers |
| The reads by which `payday`, `tallyfield` and `sizes` wait for a replica now ask for `strand_position()`, since an unchanged answer no longer waits | Those wait as they did. But the audits of `hammer`, `cold`, `nat`, `idle`, `overload`, `sizes` and `upgrade` could now pass a replica that had all the payments and was stuck at a later commit. They now run `SELECT 1` first, as does the pools' test that waits before a recovery, and the replica that `TestALatePaymentExcusesOnlyWhatItExplains` plays answers that with nothing. The simulator's reads all wait. A third reader found that this change only adds a wait |
| `strandlab faults` and its tests took a fresh read to show that a replica was whole, which it no longer does. So those checks had become weaker, and `TestALargeEntryCrossesASlowLinkOnce` failed. They now make the same read, and then wait for the replica with `SELECT 1` | As strict as before reads were checked with a voter: the same read is recorded, and the wait then covers a later read index |
| The folder's format is now 4. `TestFlippedVersionIsDamageNotALaterFormat` flips that digit, where it flipped 3, and the store's test of a later format writes 5, where it wrote 4. Both demand the same | As strict. The first fails if no file has the line, and 5 is the next format, as 4 was |
| `TestLeapsAreDenseOnlyForDevicesThatCanReadThem` ends with a busier spell, in which an older device returns at the start of a dense leap. The rest is as it was | Stricter: it only adds a demand |
| `TestAQueuedWriteWaitsForAnAbsentVoterThatCanLeadIt` has a second case, in which the voter is away for 20 s. The first, of 3 s, is as it was | Stricter |

### Level 4's form

| Change | Verdict |
|---|---|
| In `TestAConflictThatMixedReleasesWouldRepeatAsksForAnUpgrade`, a conflict between levels at a statement that both answer alike must now be `upgrade_required`, where it was `conflict`. Two cases between levels 3 and 4 are new | As strict, for a rule that has changed on purpose. Each case still demands one code and a free key, and the case within one level still demands `conflict` |
| The forger in confined_leaks_test.go, like the senders in tenure_test.go and `TestNoTransactionEndsALeadersTenure`, gives each request the form of its kind, so that none is refused for its form before the check under test | As strict, and needed. The other hand-made submissions are plain, or carry an operation, so they reach what they did |

### Old devices and forgettings

| Test | Why | Verdict |
|---|---|---|
| `TestAnOldPhonesRepeatPaysOnceThoughARollbackHidesAForgetting` and `TestAViewsComputedColumnComparesAsItDoesWithRead` demand the right answer | They were expected to fail, and their faults are gone. What is left of the first is `TestAnOldPhonesRepeatPaysOnceThoughARollbackHidesWhatAnEarlierLevelDropped` | Stricter |
| `TestAnOldPhonesFirstWriteIsPlacedByWhatCannotBeItsOwnCommit` and `TestAnOldPhoneThatOnlyQueuesIsNotRefusedForEver` mark their horizon as inherited | An old device's position now counts against no other. Their numbers are the same | As strict. Other horizons now refuse more, which a test of its own demands |
| `TestAWriteRunsAtMostOnceAndEveryVerdictIsTrue` has 120 more seeds, of old backlogs at the rise | The model no longer reached the plants `own-commit-places-a-backlog` and `lost-commit-places-a-backlog`, which matter only there now. It finds them 14 and 7 times. The earlier seeds are unchanged | Stricter. The earlier seeds draw the same numbers |
| `TestAWindowAnswersAsSQLiteDoes` has a computed column in its view | So the same seed draws other statements | As strict. Another seed found [a fault](confined-members.md#a-computed-columns-affinity), which now has a test |
| `TestARemovedLeaderCannotForgeTheVerdictOfAWriteThatWentAhead` has a second case, with a phone that stays awake | The rule for verdicts after a sleep covers the first too, and so hid the plant `unvouched-verdict`. In the first, the sleeping phone's messages are now lost from before the removal | Stricter. A sleeping phone sends nothing, and the first case waits as long |
| `TestOnlyASavedSwapCounts` plays an earlier relay with the request 255, and not 3 | 3 is now a gated put | As strict. The reply is the same one byte |

### The leap at the rise

| Test | Why | Verdict |
|---|---|---|
| `TestAnOldPhonesRepeatPaysOnceThoughARollbackHidesWhatAnEarlierLevelDropped` demands the refusal, with three dates, before and after the leap | It was expected to fail, and its fault is gone | Stricter |
| `TestAnOldPhoneThatOnlyQueuesIsNotRefusedForEver` is deleted | It was expected to fail. That refusal is now [the rule](../docs/upgrading.md#keys-and-old-phones), and `TestAnOldPhonePaysOnceItHasHeardOfTheStrandSinceTheRise` demands its end on the real leader | Its demand was dropped, since the new test's phone hears of the strand as it sends. `TestAnOldPhoneWithNoCopyHearsOfTheLeapThoughItOnlyQueues` now demands what a real one needs for that |
| `TestAnOldPhonesFirstWriteIsPlacedByWhatCannotBeItsOwnCommit`, `TestARepeatPaysOnceThoughTheUpgradeCutsItsOldBacklogInTwo` and `TestAnOldPhonesRepeatPaysOnceThoughARollbackHidesAForgetting` give their horizons a leap. The write that must run after a backlog now has a position beyond it | One from before the leap is now refused on purpose. The first's case of a date is in the test of the first row | As strict about repeats. The one write that it no longer demands is refused by the new rule |
| `TestAnUpgradedPhonesOwnDateShowsThatItsRepeatIsOld` became `TestAnUpgradedPhoneNeedsMoreThanAPositionThatARollbackMayHaveGivenOutTwice` | A date by the device's own clock now refuses, where two cases let it run. It has four more cases | Stricter about repeats. Its old refusal is still demanded |
| `TestAWriteRunsAtMostOnceAndEveryVerdictIsTrue` has 120 more seeds, and its phones of level 4 send their dates. `TestNoRepeatOutlivesItsKeyUnnoticedAtTheUpgrade` has 150 more, and tries each repeat by its date alone | The earlier seeds draw the same numbers. The plants of dates moved with the line that they edit | Stricter. The earlier seeds keep their kinds, and all 16 plants are found |
| `TestAnUpgradeThatCountsAsAForgettingIsACommitOfTheHistory` expects a leap exactly where a key may have been dropped, and reads every position on both sides of it | The positions leap on purpose | As strict |
### Hosts that are short of time

| Test | Why | Verdict |
|---|---|---|
| `TestOnlyTimeSpentInSurgesUsesUpTheExcuse` demands the right answer | It was expected to fail, and its fault is gone. Its numbers are the same | Stricter. The same input, inverted |

### A missing list of copies

| Test | Why | Verdict |
|---|---|---|
| `TestARecoverySaysThatNoRelayHadAList` became `TestARecoveryStopsIfAWipedRelayHasNoList`. It demands a refusal, and then the same result with `--lost` | The warning became a refusal | Stricter |
| The mock relays of doubt_test.go pass gated records on to the simulated network | They stored the lists where no reader looks, which now refuses. No test's steps have changed | As strict. Marks still go only to the mock relays |
| In `TestAReturnDoesNotFollowARemovedAdminsRecovery` the removed admin is refused once, and then names the hosts as lost | She can't read their lists. What is demanded afterwards is the same | As strict. Her history still begins |
### Large migrations

| Test | Why | Verdict |
|---|---|---|
| `TestARestoreCarriesMoreRowsThanOneTransactionDoes` demands the restore, its rows and a sound database | It was expected to fail, and its fault is gone. Its data is the same | Stricter: it used to demand only the refusal |
| `strandlab sizes` waits in each chore until the old pages have been cleared. Its chore `drop-in-steps` is gone, and its test runs `drop-table` in its place | It compared replicas while entries without a commit were still changing them, and reported that. The comparison is the same | As strict: the same chores are compared, and the wait has the chore's deadline. The deleted chore was a workaround that the manual no longer gives |

### The lab's admins and missing lists

| Test | Why | Verdict |
|---|---|---|
| In `strandlab faults` an admin whom a recovery refuses for a missing list adds the `--lost` that it names. In the simulator an only voter does so for its own list | Both roll relays back, after which no list comes. The recovery used to go on by itself there, and the checker demands the same of its result | As strict about the result. It would not notice a needless refusal, which the manual's `recover club --yes` and the whole case of `TestARecoveryStopsIfAWipedRelayHasNoList` would |
### Kept views

| Test | Why | Verdict |
|---|---|---|
| `TestEveryCallEndsByItsDeadlineWhateverTheDiskDoes` also calls `KeepViews` and `Kept` | It must call every method. Its other calls and limits are the same | As strict: two calls were added, and nothing else changed |

### A roll call of most

| Test | Why | Verdict |
|---|---|---|
| `TestAFullOrHungDiskHoldsUpARollCallOnlyUntilTheCallerHasANewSeat` became `…OnlyUntilMostHaveAnswered`. It demands the old seat and a claim on it, where it demanded a new seat. The time and the commit are the same | The proof has changed on purpose | [Reverted](restarts.md#what-a-second-reader-broke-in-it), and as it was before |
| `TestVouchingTakesBackASeatThatWasAboutToBeReplaced` and `TestVouchingBringsBackAVoterThatIsBetweenTwoSeats` lose the calls that have a fence. In `TestOldVotersThatHaveOnlyTakenNewSeatsAreNotFrozen` the folder is a copy | Each is about a new seat, which a plain reboot among five no longer takes. They demand the same | [Reverted](restarts.md#what-a-second-reader-broke-in-it), and as it was before |
| The model of reboots has room for five devices, and eight more searches | The earlier searches have the same bounds | [Reverted](restarts.md#what-a-second-reader-broke-in-it), and as it was before |

### Full links

| Test | Why | Verdict |
|---|---|---|
| `TestThinRelaysRecoverOnceAPeakHasPassed` has relays of 110 kB a second, not 125 | It had not failed. But 0.54 to 0.64 of its peak now paid in time, and at 0.7 it says that the peak is too light. Four runs gave 0.55 to 0.60. Its loads and limits are the same | As strict. The fault is harsher, and it must recover as soon and as fully. The ceiling of 0.7 only checks the set-up, and the floor of 0.3 is now harder to meet |
| CI's `pulse` demands that any collapse had TCP in it. A collapse is now under 90% answered, not under 99%. And 95% must be answered in the end, not just one | It checked the set-up, when runs gave 8% or 99% and phones always turned to TCP. Now they seldom do, so it failed 2 quiet runs of 8, for one and two misses in 92, though the step says that 99% is only reported. One TCP connection would have passed both. **So 90 to 99% with no TCP now passes, and did not.** The floor of 70%, the load and the times are the same | **Looser, and restored:** the line is at 99% again. Runs that the old check failed would have passed, and the stricter 95%, which stays, is about another phase. So until those misses are mended, the step may fail as those two runs did |
| The fleet of `consensus` can give a server a line for its cores, and delay the appends to it. The test of relief asks `MayRelieve`, which was part of `Prefers` | Both are off in the earlier tests, and no assertion changes | As strict. With no delay set, messages arrive as before. `MayRelieve` is the half of `Prefers` that is about relief, and the bounds are the same |

## Deleting a strand, and the wallet

| Test | Change | Verdict |
|---|---|---|
| `TestNoRouteCallsAnOrdinaryEndInternal` | The new route `delete` begins last, as `leave` does, since it would end the other requests' work | As strict. The route is new, and is still called after each event |
| `wallet.test.ts`, a wiped browser and a removed wallet | The admin now cuts the lost wallets off, and the test checks that. So one other device is left to remove, where there were two | As strict. It still removes a device until none is left, and now also demands that the lost wallet is cut off |
| `paying.test.ts`, a misread limit | The refusal is looked for in the dialog, which must stay with what was typed | Stricter. It demands the same words, and the typed value too |

## Overhauls, read a second time

| Test | Why | Verdict |
|---|---|---|
| `TestAnOverhaulIsAtomicAtEveryEntry` became seven tests, `TestAnOverhaulIsAtomicWhile…`, on the virtual clock | It never ended under the race detector. A waiting overhaul makes an entry every 0.2 or 0.4 s, and checking each took longer than that, so the line of entries grew at every step. Its scripts, seeds, crashes and checks are the same | As strict in its checks: all seven scripts remain, and the same three may refuse a payment. The virtual clock no longer varies the timing as a real one did |
| `TestOverhaulsAmongOtherWritesMatchPlainSQLite` runs 2 seeds, not 3, and on the virtual clock | The same commit, c032343f, which gives no reason for the seeds | **Looser.** Its checks are the same, but the third seed's migrations and crashes no longer run unless `-overhauls` asks. The third seed has since been put back |
| In `TestNoRouteCallsAnOrdinaryEndInternal`, the step that forgets the strand also ends if it is already gone. On an overloaded machine it once got `not_found` for a minute. By reading, the removed host had deleted its copy first; a pause of 3 s did not reproduce that. What each route may answer is unchanged | As strict. Only the step that sets the event up has changed, and either way the strand leaves the node under the same requests. The cause is not proved |

### Two last changes

| Change | Verdict |
|---|---|
| `TestEveryCallEndsByItsDeadlineWhateverTheDiskDoes` also calls `Delete`, beside `Leave`, since it must call every method | As strict in its limits, with one more call. `Delete` runs beside `Leave` and `DropCopy`, so they may now meet a strand that is being deleted |
| `TestAVisitorThatHasHadAReplyDoesNotTakeLatePingsForAFirewall` is deleted, with [the rule that it tested](full-links.md#a-first-reply-no-longer-proves-udp). No release had either | **Looser** than just before, though not than any release. The test was right, and the rule went so that `pulse` would pass. Late visitors may turn to TCP again. Its other case, that a visitor with no reply dials, went too |
| `TestAMachineThatIsResumedTwiceRepeatsNoNonceInAVisit` compares 4 more bytes past the prefix of a knock, and the seeds of `FuzzPackets` have the new form | As strict. The prefix is 4 bytes shorter, so the knock's whole id is still what is compared. The other three headers follow the new format |

### A restore that became slower

| Change | Verdict |
|---|---|
| `TestARestoreTakesBackAMigrationOfALargeTable` plays its seven migrations two at a time, each pair on a new network. It injects no fault. Under the race detector it had gone from 22 s to 60, the life of a test's network, probably since restores lost `realign` and send the table again. The migrations and checks are the same, and the slowdown is a known issue | **Slightly looser.** All seven migrations and checks remain, but it has four minutes and not one, and at most two restores accumulate, not seven. The slowdown that failed it now passes |

### Earlier releases' restores

| Change | Verdict |
|---|---|
| `TestTheLeaderJudgesTheRestoresOfEveryRelease` became `TestTheLeaderJudgesARestoreByItsFilesOrigin`. Its eight cases of programs from levels 1 to 3 went, since level 4's form refuses those before they are read. It gained two cases, and checks that each origin arrives whole. It injects no fault | As strict for what can still arrive. All seven cases of level 4 remain. As real processes, a54737ec's restore and undo each got `upgrade_required` from this release, and this release's from it |
| `TestAnEarlierReleasesRestoreIsRefusedOnlyAfterARecovery` and `TestAnEarlierReleasesRestoreIsRefusedAfterAChoice` became `TestARestoreOfAFileWithNoMarkIsRefused…`. Their program lost a step that only level 2 sent, and the first looks for "has been recovered" in the refusal, in place of "upgrade it" | As strict. The same stories demand the same code and count, and the words now name the cause |

### Tests that moved out of the engine

| Change | Verdict |
|---|---|
| 238ec3c4 moved the tests of restores, undos and files to their new packages, and gave `restore` a harness of its own. None injects a fault | As strict. No test's name is gone, and the demands are the same. The fuzzing of an undo's program became `FuzzProgram`. Two tests of keys now ask for a patch outright, where they faked a large strand. The engine's tests still reach it that way |

### An old phone's own commit

| Change | Verdict |
|---|---|
| `TestAnOldPhonesRepeatPaysOnceThoughARollbackHidesItsOwnCommit` was expected to fail, and asked the rule of placing about one message. That message can no longer arise, so it now plays the whole story on the real leader, and demands both refusals. The ledger's model keeps its 390 seeds, and has 240 more | Stricter. The earlier seeds draw as they did. Not listed: the plant `rollback-places-an-old-phone` now takes out the new rule too, and still demands a write that ran twice |

### Faults for the newer features

| Change | Verdict |
|---|---|
| The first draft of `large-restore` failed `converges` on seed 1. It changed the leader 19 times in 90 s and demanded a commit meanwhile, though the manual says that each change starts the work over. It also gave up on each attempt after 30 s, where the guarantees allow more. Faults now start for 18 s around each large restore or migration, and an attempt has 150 s. Its readers sample the table meanwhile, and read all of it afterwards | **Looser than its draft, and justified.** The guarantees promise no large change an end while leaders keep changing, and 150 s is within what they allow one. No earlier test lost anything. But the end of a slow one may now meet no fault |
| The first draft of `delete` failed `settled` on seed 1, for repeats that were told "the transaction committed at position 79, but its results can't be given again", as the guarantees allow. For a deleted strand the checker now takes that as a verdict, which the ledger must bear out | Sound. The guarantees allow that answer, and its position is judged like any verdict's. But beyond the members' longest copy the ledger is made of the answers themselves, so there it bears out only that they agree |
| `answered` allows "its results are no longer kept" in a deleted strand, once the deletion has been asked for. Seed 710102 failed on that answer. The write must still get a verdict that the ledger bears out | **Looser in that one case, and justified.** Results may hold rows, which a deletion must erase, and its format said so before this run. The guarantees had left that out, and now say it. The same answer before the deletion still fails, and the run still counts as not clean |
| `restore` shares its rounds with `large-restore`, with the same limits as before. CI's step `faults` skips the six new faults, and so draws the same ones as before | As strict. It has three rounds, 30 s for an attempt and faults throughout, as before |
### Known issues of memory and of hung disks

| Change | Verdict |
|---|---|
| `TestLargeWorkOfTwoStrandsRunsTogetherIfBothFit` was expected to fail, and now demands the memory. Its read waits with the 10 s of patience that a real one has, on the virtual clock, where it had none, since a loan begins only after 2 s | Stricter. The sizes are the same and the first claim never ends, so only a loan passes it |
| `TestAReplyToASlowPhoneHoldsUpNoOtherMembersRead` was expected to fail, and now demands the same read | Stricter. Only the demand changed |
| `TestLookingUpAStrandInGoEndsOnADiskThatHangsForReads` was expected to fail. It now demands that `StrandContext` and `StrandsContext` end by a deadline while the disk hangs. `Node.Strand` has none, and still waits. `TestEveryCallEndsByItsDeadlineWhateverTheDiskDoes` calls both too | Stricter for the new calls. **Nothing now tests `Node.Strand`'s wait,** which remains, and which its comment states |
| The script `operator/read-only-start-fails-if-its-port-is-taken` passed, and is replaced by `TestANodeStartsThoughItCannotReplaceItsTokenAndDoesSoLater`, in which a folder stands in the token's way | Stricter on the token, but no read-only disk is mounted. The old script, run once more, saw a start |

### After a crowd

| Change | Verdict |
|---|---|
| The helper `fill` of `TestAFullLinkSpendsNoRefusalOnThoseWhoComeBack` also leaves none of the cap unused. It had only used up the pace, on a link that was idle, and [such a link now lets visitors in](after-a-crowd.md#the-misses). Its demands are the same | As strict. Two lines of its setup make the link full by the new rule too, and no demand or limit changed |
### A deletion after a recovery

| Change | Verdict |
|---|---|
| `TestAPhoneThatSleptThroughARecoveryIsToldOfTheDeletionAfterIt` was expected to fail, and wanted the phone told unasked. That would let a removed admin end the strand for it. With the same story, it now demands that the phone names the recovery, and is told of the deletion and has its write rejected once its user has opened the address | Sound. It asks less than the old test hoped for, but the manual has always had each member follow a recovery by hand. It adds demands on the message, the write's verdict and the status |
| `TestAHostSignsNothingInAFalseStrandForVotersThatAreTrueOnes` was expected to fail, and asked only the rule. Its two cases are now played on nodes, by the two tests `TestAStrangerCannot…`, which are expected to fail | Stricter. Both cases remain, and each now shows the harm itself on nodes, where the old test showed only a gap in the rule. The fault is still there. A further reader agrees: both tests fail once the harm is gone, as the old one did |
| Since a voter now signs only for a chain that leads from the id, the first of those two plays the same story in a recovered strand, and is still expected to fail. The sleeper's went, as its false strands can no longer seat a host, and what is left of that fault has no test. `TestAHostSignsNothingForAStrandWhoseVotersDoNotLeadFromItsID` demands the refusal. The stored folders' tests also add a voter and delete the strand | Sound, by a reader who wrote the rule but not these tests. The new test demands both the refusal and a true strand's signatures. The sleeper's test demanded only that a fault was there, so no guard is lost, but that known issue now has no test |

### Ports that outlast a relay's restart

| Change | Verdict |
|---|---|
| Tests that restart a real relay take its port from `porttest`, below those that the system hands out: `TestAStoringPhoneVouchesForItsDiskOnlyIfItsAppSaysSo`, `TestAVoterListsARelaysNewPass`, `TestALinkMadeWithNoRelayInReachOutlastsTheFoundersRestart`, `runOnRealRelay` and the light device's world. The lab's `freePorts` moves there. No assertion or wait changes. With three quarters of the system's ports in use, the first panicked in 4 runs of 6 before, and in none of 6 after | As strict. Only the choice of port changed, and each relay still comes back at its old address with its old folder |

## The wallet's second try

| Change | Verdict |
|---|---|
| The browser test "does not say of a payment that was made that it waits to be sent" repeats its set-up until a payment has left unheard. A repeat paid while the page still said `Offline`, met the question that the wallet then rightly asks, and stuck. It now waits for `Up to date` first. Its demands are the same | As strict. The wait is in the set-up, before the warming payment. The unheard payment and all three demands are as they were |
