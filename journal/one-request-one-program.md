# One keyed request is one program, with one key and one row

## The problem

A device ran a Hrana request piece by piece. A repeat saw what its first attempt had written, so its conditions could come out otherwise, and it could take another path.
[The earlier design](one-key-one-outcome.md) gave each piece a place under the key. Each fault found then added a kind of row or a field: parts, numbers, twins, seals, declines, survivals.
Five known issues were left, two of them wrong answers between releases. A failed script was submitted up to three times, to find where it had failed.

## Options

| Option | Result |
|---|---|
| Keep the places, and end the mixing of releases by a break of the wire | Closes two of the five. The last attempts on [the standing decline](bugs/decline-burns-free-key.md) each risked a wrong payment. It is the design at 81810f18 |
| Refuse every keyed request of more than one transaction | The least code. But `batch()` with no mode in Turso's serverless client is such a request, and so is any script that fails. Not built |
| The device runs the request on a snapshot, and sends a record of it | A repeat on a later snapshot makes another record, so it could only get `invalid`. Writes that can't conflict today would. Not built |
| **The leader runs the whole request, conditions included** | Chosen |

## The rule

A request sends at most one program under its key, and which one depends only on its text. A lone write or chain stays a plain one-shot program: that is the frozen core, its digest is the same through JSON and the queue, and stored rows still match it.
A transaction over several requests takes the key, and its requests may hold no other. Anything else is a *request* program. It may commit nothing: then it is a rejection, so that a withdrawal or a doubt doesn't say "committed" of a declined payment. So a rejection can now carry results.
That was nearly a wrong answer. A resend's results are looked up by position, and a rejection's position is that of someone else's commit.

Savepoints can't contain `OR ROLLBACK`, which ends SQLite's whole transaction. So the leader runs the request again without what failed. Scripts use the same means, and need no savepoint for each statement.
The device flattens a script and marks where it may be cut, since following savepoints' names takes quadratic time, which the leader shouldn't spend on a member's word.

## What it gains

One node as its own voter, one client on loopback, beside other heavy work, so the times are rough. Each is the range of three runs' medians. Bytes are the database's growth for each request.

| Request | 81810f18 | Now |
|---|---|---|
| One keyed write | 0.9 to 1.4 ms, 81 bytes | 1.1 to 1.2 ms, 81 bytes |
| Ten keyed writes | 6.6 to 7.6 ms, ten commits, 1,700 bytes | 1.3 to 1.9 ms, one commit, 136 bytes |
| A keyed script that fails at its third statement | 2.4 to 3.4 ms, 350 to 410 bytes | 1.2 to 1.9 ms, 95 to 110 bytes |
| A script of 50,000 inserts | 550 to 630 ms, 868 kB | 590 to 660 ms, 518 kB, since it stores no results |
| The same, failing at its end | 990 to 1,080 ms | 1,070 to 1,150 ms |

## What it costs

- A request that declines uses up its key, as a rejected chain always did. It left the key free.
- A script that passes a limit keeps nothing. It was split, if a guess from its text allowed. Rows that nobody sees no longer add up to a limit.
- A failed script's two runs share one time limit, and both hold up other writes. The failing run used to happen beside them.
- A request that an earlier release left half done can't be finished under its key. Its repeat gets `invalid`, with the last commit.
- Old rows are named by hashes, so they can't be migrated. While any may be left, a request looks under two numbers for each of its steps, at about 4 µs each. A withdrawal looks until 4,096 in a row are unused.
  A withdrawal first looked under 64, as 81810f18 does. The folder of 9df918d showed it calling a payment rejected that had followed 100 read transactions in one request.
  For the same reason a key still can't end in a line of digits. `sequencer/oldkeys.go` holds all of this.
- The code did not shrink as was hoped, since the leader's interpreter and its codec replace what went. But no rule now relates one row to another.

## Statements that come with a COMMIT

Under a key these now always run on the leader, so a repeat gets their first rows and row ids, and the second way of asking is gone. That had been [tried and undone](bugs/keyed-repeat-lacks-row-id.md), because a failure among them used up the key.
The first version of this change had the same fault. Such a failure now leaves the key free, as the rollback that it stands for would.

## What a second model's review found

| Fault | Rule now |
|---|---|
| The second run left out a failed debit, so `changes()` still gave the count of the write before it, and a credit that was guarded by it committed. The random comparison had no such call | Each transaction or script of a request starts with no count and no row id, as without a key |
| After any `BEGIN` or setting in its request, a script ran step by step. A stray `ROLLBACK` then succeeded with its write kept, and a migration with foreign keys off was left half done | Only a script inside an open transaction runs so. One after a setting is refused |
| If a failure had led an earlier batch to roll back, a script that seemed to be inside that transaction had its write kept, and its `ROLLBACK` succeeded. So did one after the script's own `COMMIT`, even without a key | A script's `ROLLBACK` that ends no transaction is an error, wherever the script starts |
| The search for old rows stopped 64 numbers after a rejection, at 64 for a doubt, and at 4,096 for a repeat, which then ran again | A repeat searches all that its text allows, or is refused. The rest search 4,096 beyond the last row, until they find a commit |

A withdrawal can't be made exact. It has only the key, names are hashes, and stored texts let one request take numbers almost without bound. The only truthful answer for every key would be `unknown_outcome`, to all withdrawals for 30 days after an upgrade. That was not built at first.
A second look found no way either. The old releases allowed 500,000 elements in a request, and each could name a stored script of 1 MiB. A row has a hashed name, a digest, a time and a verdict, so it shows neither its member nor its number.
The truthful answer turned out to be narrower than that. 81810f18 stored every outcome under the key's own name too, and marked such rows `placed`, so only a commit of the two releases before it can hide. The migration notes the date of the last of those.
Until it expires, a withdrawal or a request's doubt that finds no commit gets `unknown_outcome`. The withdrawal still takes the key, so a repeat runs nothing and has the exact answer. A strand that has run 81810f18 for 30 days never meets this.
The rows under one name were also read only up to 4,096, and now all are. `TestAWithdrawalThatMayHaveMissedAnOldCommitSaysSo` failed before. `TestKeysAndOutboxesOfEarlierReleasesAreHonoured` now demands `unknown_outcome` of the second release's folder, where it demanded the unproved `rejected`.

What held: 1,500 random pipelines of batches, scripts and lone statements end alike with and without a key, and a repeat after a restore gives `undone` with no results.
With settings among them two differences showed, and stay. An orphan that is made with foreign keys off rejects the whole keyed request. A script that fails in a transaction which it never ends leaves that usable, as in SQLite.
A later review tried 11 more scripts, with savepoints, `OR ROLLBACK` and comments, with and without a key. No stray `ROLLBACK` succeeded, and both ways kept the same writes.
`strandlab faults` now sends such requests, each with a second run. One run of 75 s, with 29 faults and 51,428 operations of all kinds, was clean.

## Tests

`TestRandomRequestsEndAlikeWithAndWithoutAKey` compares the leader's interpreter with the device's stream on 200 random conditional batches, and `TestRandomScriptsMatchTheSQLiteShell` now compares it with the shell.
`TestKeysAndOutboxesOfEarlierReleasesAreHonoured` opens folders that 9df918d and 81810f18 wrote.

| Changed or deleted | Why, and what stands for it |
|---|---|
| `mixedkeys_test.go`, `numbers_test.go`, `withdrawn_numbers_test.go`, `TestARequestThatAnEarlierReleaseRanDoesNotCommitAgain`, `await-old-leader` | They played peers of earlier releases, which can no longer talk. Stored rows are tested with the real folders |
| `unclosed_test.go`, `doubt_test.go`, `recall_test.go` | Of deleted helpers: recording a decline, undecided steps, and the guess for splitting |
| `TestEachWriteOfARequestCommitsOnceAndAWithdrawalEndsThemAll`, `TestAWithdrawalEndsAWriteThatARepeatWouldRunAlone` | No request can be half done. `TestARequestOfSeveralWritesIsOneCommit`, `TestAWithdrawalEndsEveryWriteOfARequest` |
| The four `TestARepeatDoesNotRunWhat…` | They demanded `invalid`. `TestARepeatGetsTheFirstOutcomeOfWhatWasDeclined` has their shapes, and demands the first answer, with nothing paid |
| `TestARequestThatOnlyDeclinesLeavesItsKeyFree`, `TestACommitThatWritesNothingLeavesAnEarlierDeclineFree` | The rule is reversed, and the same test demands that |
| `TestARepeatRunsWhatItsFirstAttemptSkippedForAConflict`, `TestWhatATransactionSkippedAfterAConflictRunsInARepeat`, `TestADeclineStandsIfALaterRequestCommitsUnderItsKey`, `TestACommitThatHasAConflictLeavesAnEarlierDeclineFree` | Their requests are refused. `TestAKeyedRequestThatSpansATransactionHoldsNoOther`, `TestAConflictLeavesTheKeyFreeForTheRepeat` |
| The two tests of large scripts | Those scripts now run whole, with the right row id. `TestAScriptThatPassesALimitKeepsNothing` |
| `TestWithoutAMajority`, two endings in `TestEveryEndingKeepsToItsKeysOneOutcome` | They read the error of the batch, where it was a step's. The model and its seed are the same |
| `FuzzProgram`'s check | It doesn't decode a request's results as another program's. `FuzzRequest` fuzzes that decoder |
| `TestAKeyedScriptThatWritesOnAfterBreakingADeferredKeyKeepsItsStart`, `TestAKeyedRepeatOnTheReplicaGetsTheFirstRowID` | They were expected to fail, and are now ordinary |
