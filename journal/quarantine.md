# Quarantine for what another SQLite wrote

**The problem.** Three wrong answers had one cause: SQLite 3.54 wrote the pages, and 3.55 read them.

| Object | Wrong answer |
|---|---|
| An index on [a result that changed](changed-results.md) | A read missed rows, until the leader had rebuilt it, or for good if keys collided |
| An FTS5 index with [words of edited documents](bugs/old-index-finds-deleted-document.md) | A search found a deleted document, or whichever took its row id |
| A row older than a column with [a `CAST` in its default](bugs/upgrade-changes-added-default.md) | `'1.50'` became `'1.5'` |

[The scrub](scrub.md) mended what it could, and let all else through. With the real programs, a strand that the second release wrote and the third took over gave a member's fresh reads six wrong answers of six. Four stayed wrong on the leader.

**The rule.** Each object of those kinds is listed until it is proved or mended, and no statement that depends on a listed one runs.
Of those six queries, three now give the right answer and three the remedy. All six are refused on a device that was upgraded offline, since none of those objects is sound. So they are if the first release wrote the strand.

## Where the list is

| Option | Why not, or why |
|---|---|
| A row of a private table | Strands with the same schema share connections and compiled statements, so each transaction would have to read it |
| Trust the third release's record that its scrub had ended | A leader of the second release may have written since |
| A migration that the new level runs | A phone that is upgraded offline has no such commit, and must work the list out anyway |
| A view in the schema, and without it a list worked out from the definitions | Kept. The list follows from the schema, so it is cached and dropped with that, rolls back with a savepoint, wakes live queries, and travels in an export |

## What is refused

Refusing whole tables would have cost an upgraded phone its offline reads of any table with an index on a date. So a statement's bytecode is screened, once, as it is compiled: for the suspect's root pages, or for a search of the FTS5 table.
That covers views, triggers and foreign keys. A payment whose trigger only adds to a suspect search index still commits.

SQLite plans a statement again once it has its arguments, and can then take a stale partial index that the screened plan didn't. The planner is therefore held to its first plan while anything is listed.

The third release let a transaction use a stale index if it was mended by the commit. But it had then read wrongly, so now only the remedies themselves may touch a suspect.

The node's own checks are screened too: that of the foreign keys at a commit that had them off, and those that `ADD COLUMN` brings. At first they weren't, and a review committed an orphan whose parent only a stale index had.
A second review did so through the search for earlier orphans, which reads the state beneath a remedy's transaction. A stale index or an ambiguous default made a sound row seem an old orphan, and that excused a new one.
While anything is in quarantine, that search now passes indexes by, so real old orphans are still excused. If it would read a refused object even so, it excuses nothing under that key, and the remedy must mend those rows too.
It also read a refused table, and searched a refused index, through a second FTS5 table whose content was a view of the first. The screen now follows such chains to their end.

## Before the leader's check

At first every unchecked object was refused. So a phone that went from the third release to this one offline lost every search of a sound index. One queued insert into a table with an index on a date also failed all its reads with queued writes.

| Option | Why not, or why |
|---|---|
| Run the whole check on an overlay, and read that | It would mend too, but holds up to 48 MiB on a phone, and is a second kind of snapshot |
| Have the transaction make the proofs that write nothing | Kept. It costs a scan of the object in each transaction, until the leader's result arrives. Neither the proof nor the statement is cached, since connections are shared between strands |

The leader's own runs never do so, or a proof that ran out of time would become a verdict.

## Proofs

**Indexes** are checked as before, by `integrity_check`.

**Search indexes.** The earlier entry concluded that nothing could be done for a contentless index. That holds for mending, but not for noticing: the fault only ever leaves too many entries, and FTS5 keeps the true total. After the second release had edited and deleted one long document:

| Table | Entries | Total | Finds the deleted document |
|---|---|---|---|
| With content, with none, with `columnsize = 0`, with `prefix` | 282 | 2 | Yes |
| Trigrams | 1,263 | 5 | Yes |
| `detail = column` or `none` | | | No: their lists are too short |

That count replaced the code that covered stray words up (81810f18 has it), with its four exceptions. It could be fooled only by an application that had itself inserted exactly as many words twice.
An index over external content is rebuilt on trial, and the rebuild is kept only if it gained no word and has the same totals.
The entries of a prefix can't be counted, so a contentless index with `prefix` is refused once it has had any delete, even if it is sound.

**Defaults.** 147 defaults in five kinds of column were added by the second release, and read by it and by the third. Eight differed, all casts: of an inexact number to `TEXT` or `NUMERIC`, or of `'inf'`.
SQL can't show whether a row stores a column, so the leader counts the fields of the table's records.

The first idea for a remedy was `UPDATE t SET c = …`. That fails on an append-only ledger, under a `CHECK` of the author, and on a table larger than a commit. `ALTER COLUMN` with a literal default writes no row, so none of those stops it.

The code that makes `TEXT DEFAULT 0.00` read as `'0.00'` stays. All releases agree on that value, so deleting it would refuse a common migration's tables, or rewrite them.

## Faults found on the way

- **An export lost a row.** A sparse export is compacted, which puts a `WITHOUT ROWID` table in the new order, and of two decimal keys that had become equal only one was left. An import makes the same copy. Nothing in quarantine is compacted now, and an import counts such rows.
- An old export with a damaged search index couldn't be restored if it had an `fts5vocab` table, which was taken for an index to rebuild.
- At first a live query on a new import waited for ever, since only a write or a fresh read woke the leader to make its check. A stale read of unchecked data now wakes it too.
- A dump that was fed to a running strand brought its FTS5 index in unchecked.
- **A new orphan could commit beside an old one,** with foreign keys off. The search for orphans compared by the collation of the parent's column, but a key that names no column goes by that of the primary key, as in `PRIMARY KEY(a COLLATE BINARY)`. A sound row could be refused too. A review compared the search with SQLite's enforcement in 396 cases of types, collations and values, and only these 8 differed. `TestBesideAnOldOrphanAKeyIsJudgedAsWhenItIsEnforced` is that comparison.

## Cost

Measured on a machine that was busy with other work, so times vary by a fifth or more. Each figure is the range of three runs.

| | Before | After |
|---|---|---|
| A payment on the leader (`BenchmarkPayment/wallet`) | 24 to 26 µs | 20 to 25 µs |
| The first on a connection with the same schema (`BenchmarkColdPayment`) | 43 to 62 µs | 46 to 54 µs |
| The first on one that must load the schema | 454 to 518 µs, 551 allocations | 464 to 582 µs, 603 allocations |

Every write waits for the check once, also where the third release had made its own. In one run each, the first write after the upgrade took 0.03 s with a million rows and a plain index, and 0.96 s with an index on `date(at)`.
With a search table of 200,000 alike documents it took 0.12 s. With 500,000 documents of 20 random words, in 45 MiB, the check took 2.8 s. Its merge used to go between the writes, and now comes before them.

A damaged contentless index that the third release would have patched now needs its admin. Until an admin acts, a queued write that needs a refused object is rejected, with the remedy.

## Tests that changed

`second-release.db.gz` was written by that release, and has each kind. Its tests show the wrong answer without the screen, and then run every remedy.

| Test | Change |
|---|---|
| `TestAReadDoesNotUseAStaleIndex`, `TestARowKeepsADefaultThatAnotherSQLiteWorkedOut`, `TestAnOldIndexForgetsADocumentWhoseRowIDWasUsedAgain` | Were expected to fail. They demand a refusal |
| `TestAnOldIndexWithNoContentForgetsADeletedDocument` | Merged into the last of those: such an index is now refused, and not patched |
| `TestAScrubDropsStrayWordsAndNoOthers` | Its contentless cases demand a refusal and then the remedy. `detail = none`, which can't have the fault, gave way to `prefix`. Its forged damage now sets FTS5's version, as a real delete does |
| `TestAScrubOfAnIndexInUTF16Ends` | Replaced by `TestAnIndexInUTF16IsCheckedToo`: such an index was skipped |
| `TestNoWriteUsesAnIndexThatCannotBeRebuilt` | Its second remedy drops the index before it deletes. Its `max(a)` takes the index's collation, since without that it doesn't use the index, and rightly runs |
| `TestAScrubRebuildsOnlyStaleIndexesAndLargeOnesToo` | Compares the sound index's page, since every step now changes the schema |
| `TestAScrubMergesAnIndexWithinTheRoomThatThereIs`, `TestIndexesAreCheckedBeforeAnyJobAndAgainAfterAShortage`, `TestAStrandOfAnEarlierReleaseIsScrubbedOnceItIsUsed` | The same demands of the new steps |
| `TestWhatTheSecondReleaseWroteIsMendedOrRefusedWithItsRemedy` | Demanded that the four sound objects be refused before the check. It now demands their right answers, and still the refusal of the eleven others |
| `TestAJoinDoesNotWaitForALargeIndexToBeSearched` | Deleted with that search. A join does now wait for the check, like every write |
| `TestAnIndexOnAnAddedColumnStaysSoundAndImports` | Its file is an export, since any other is now refused |
| `TestSystemTablesAreUntouchable`, `TestScriptsMatchTheSQLiteShell` | Count the new view, and an export's new table, among the system's |
| `TestAScrubDropsTheOldWordsOfEditedDocuments`, `TestOldSkipListsGiveNoWrongRow` | Read unchecked data without the screen, or after the check |

A model that wrote neither change judged two of them. `TestWhatTheSecondReleaseWroteIsMendedOrRefusedWithItsRemedy` is as strict: with a proof that always succeeds, it fails for all eleven damaged objects.
[The new `shell.txtar`](changed-tests.md) is stricter: it keeps every demand, and fails without the shell's handler for a stray interrupt.
