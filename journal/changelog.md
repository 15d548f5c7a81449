# Keeping a strand's history

**Problem.** A model that played a treasurer deleted a table of payments. Nothing said who had, and the only way back was last night's export. A feed of changes took triggers on every table, whose trail that treasurer could also delete.

**Decision.** The leader adds a record to each entry, in the part that phones don't get. It has each commit's rows, and a page delta that takes the commit back. The other options were weighed by reasoning, and not built.

## The way back

| Option | Why not |
|---|---|
| Undo rows by SQL | It can't cross a change of schema, and SQLite's hook sees nothing of `ALTER`, `DROP`, `CREATE TABLE AS` or `sqlite_sequence` |
| Keep an old base, and go forward by the entries | It doubles each strand's disk, and the base must be sent to each new voter and each reader |
| Each voter takes one reverse delta at each checkpoint | It is the cheapest for a payment. But voters checkpoint at different places, so one couldn't fill another's gap |
| One entry for each commit | Phones' feeds would grow on a busy strand |
| **A reverse delta for each commit, in its entry** | Chosen. The reader starts from its own replica, and checks each record's checksum |

So the rows needn't be complete. If a commit changes the schema or over 256 KiB of rows, the leader records none, and a reader compares the states on either side. That costs the reader a walk back for each such commit, and the leader nothing.

The price is that deleted bytes cross the voters' links once more. Nor is a large write staged in such a strand, since taking back the deletion of its sealed chunks would send them a second time.

## Rows

The hook also reports rows that are later rolled back. We keep a row's values at its first touch, and read it again after the commit, so savepoints and failed statements need no care.
A seeded test rebuilds six awkward tables from the feed, through crashes of each voter, and compares them with an export at every position. Its first failure was its own: the library reuses a blob's buffer.

## The archive

Taking records from the log, filling a gap from another voter and dropping an abandoned branch looked like three jobs. They are one: start at the replica's state, and go backwards by checksum until that meets what is stored.

Expiry counts back from the last record, so a host whose clock jumps a year erases nothing. The first rule for room took half of what was left, counted as at least nothing. An archive that had already passed the quota then kept 3.5 MB of 4.

## Measured

One run of `strandline dev` on six cores, with data in memory and no added delay. The strand held a million payments, and took 400 keyed ones a second throughout.

| | |
|---|---|
| The three voters' µs for a payment, in turns of 8 s: without history; with it | 2,096, 1,810, 1,868; 2,037, 2,016, 1,877 |
| `undo` of five rows, 8,000 commits later | 0.54 s. One payment waited 0.23 s |
| `log` of 8,600 commits; an export from before them | 0.32; 0.13 s |
| `restore --at` that position | 7.5 s. One payment waited 2 s |

So the cost is within the noise for one busy strand. It has not been measured over many small ones, where each checkpoint adds a sync of the archive.

## A restore of a busy strand

A large restore sends only the rows that differ, so any commit meanwhile spoils it. The leader now refuses other programs from the first such failure until the next attempt, for at most two minutes. Those writes would have been undone anyway.
An abandoned restore then stopped writes for all that time. A word of farewell wouldn't come from a device that was killed, so the admin's device now sends an empty restore every 3 s, and the leader waits only 15 s beyond the last. The short wait alone failed a restore that took 30 s to send.
**A restore whose differing rows take over 32 MiB is still refused.** It would have to run on the leader, or in several commits.

## What a review found

Each was found by reading, and has a test that failed.

| Fault | Fix |
|---|---|
| Undoing a parent's new name deleted its children by cascade. Each deletion stood in for an update that then found no row, so the count of changes matched | Each updated row is checked afterwards. If an action fired, the undo is tried with keys off, which checks every key and so is not the first choice |
| A repeated undo took back the same payment made again, since it had the same row id and values | The leader refuses to undo a commit that no longer counts |
| An update was undone in a later row that had taken a deleted one's id | If the row's other columns differ, the device reads the log since. That costs time for an old commit, and misses a reuse within one commit or during the undo itself |
| Undoing a migration of rows, or a restore across one, left `user_version` wrong, so the migration would be skipped or run twice | Such a commit counts as a change of schema |
| A leader with little room answered `history_gone` for what the other voters still had | It refers the query to them |
| Any writer could end a tenure by deleting over 64 MiB, since only the batch measured the record | The trial measures it too |

Also, each 256 KiB of a walk back read a thousand records, however large. The window now widens from one. That was not measured.
One guess was wrong: an invitation that lapses changes only a private table, so it doesn't show in the next commit's rows.

## Who holds a history

A new voter asked the others for the history, and took its seat whether or not they answered. A pool then dismissed the old host, so three moves could lose it all.

| Option | Verdict |
|---|---|
| Wait until every voter has answered | Not built. A dead voter would hold up its own replacement |
| The old host stays until the new one reports | Not built. It needs a new fact in the roster, and helps only pools |
| **Take no seat until a majority has nothing more to give** | Each record was committed by a majority, and a seat needs one anyway. A pool already dismisses nobody until the new host votes |

Moving 50 overwrites of 50 kB to three hosts on links of 32 kB/s didn't end in 25 minutes. The background mending and the taking of a seat could each fetch the same parts, and they now take turns.
The first move took 8.5 minutes before and 5.5 after, and all three take 17, in one run each on the virtual clock. The host that moves a strand also no longer guesses the time from its own archive. It asks the new host how many positions it lacks, and gives up only when that stops falling. That question first went as bulk. One run of two then dropped host after host, presumably because it waited behind the history itself. It now goes as urgent, and one silence isn't enough.

One voter had left a gap for 25 minutes. We didn't reproduce that. Reading found three ways to keep a gap, which are closed but have no tests of their own:

- A gap was mended only after a change of voters or a copy, though a spell on the feed opens one too.
- A voter lent only its last run, so two with different gaps could each say that the other's part was gone.
- Each trimming of the log began a new run, which made the part that was on its way useless.

A leader with little room passed on only those queries that named their start, since the others would take it for the asker and show too much. So `log` from 0 silently began late. The query now carries the asker's floor, and a silent voter makes the answer `overloaded`.
The one `history_gone` that [a new guest got](promise-check.md#after-early-verdicts-pools-and-history) is still untraced. It was seen only before the archive had keys of its own. A later try had 120 devices read the log as soon as they had joined, with and without a copy and while voters changed, and none got it.

## Keeping it on a majority

A pool could replace the only voter that held the history while that was silent. The fault lay in there being only one, which came about in three ways. Each has a test in `internal/device/node/history_holders_test.go` that lost the history. There an admin removes the dead holder, as a pool would.

| How a voter came to lack it | Rule now |
|---|---|
| An emptied voter took its new seat at once, and so counted as repaired. Two in turn left one holder | Every new seat waits for a majority's history, and the asker is no part of that majority. A seat that a roll call gives back doesn't wait, since the strand may need it to answer at all |
| A new voter followed the feed while it fetched, and a feed has no records | Once its seat is in the group, it stands still and fetches those too, before Raft starts |
| Records that were dropped for room never came back, so a tight minute on each of two disks was enough | They are fetched again once the room has doubled |

| Not built | Why |
|---|---|
| The pool keeps a silent voter that may hold more | If that is dead, the strand has four voters for good, can spare none, and gets no further repair. That risks the data for the history |
| A removed host hands its records in when it returns | A removed device is not trusted, and a record's author is not signed |
| No removal while any voter that stays is still fetching | A stolen device's removal would wait for up to 8 GiB. It [waits only if all of them are](bugs/removal-takes-unfetched-history.md) |

So what a majority has no room for can still go with one device. A pool's move is no such case: it adds a voter that has the whole history before it removes one. An emptied voter is now out for as long as the history takes to copy, as a new one is.

## Row ids that are given again

`undo` looked in the log for deletions, and only if the row's other columns differed. A test found seven ways round that, and a race: a deletion and an insertion in one commit look like an update, and an equal row looks like the same one.

| Option | Verdict |
|---|---|
| Demand that each row is the same in every column | Not built. It could never mend a limit beside a balance that moves |
| A mark on each replaced row | Not built. Large commits record no rows, and it does nothing for the race |
| **Each step lists the ids that it vacated, as one range for each table** | It is small for any commit, and empty for one that deletes nothing. The device checks the log up to a position, and the leader checks from there, by its last 2,048 such steps |

The price is that every undo now reads the log since its commit. At the 27,000 commits a second measured above, one that is a million commits old would take over half a minute.
A range can also hold a row that was only updated. Its undo is then refused unless all its columns are as the commit left them.

## Undoing an old commit

| Option | Verdict |
|---|---|
| The device reads every commit since | A round trip for each 256 KiB of records |
| **The voter passes over records that vacated none of the commit's ids** | Kept (9ee65967). A round trip for each 64 MiB. An older voter ignores the field and sends everything, which is as right |
| An index of vacated ids | Not built. It would end the scan too, but changes what is stored |

`strandlab sizes --chores undo` times it. At d7cdf7ea, with a million payments offered since the mistake and 970,000 committed, it took 1.4 and 1.3 s for two seeds. Of the 400 payments a second beside it, none waited over 35 ms.
The admin was a voter, on loopback. The million came 256 at a time and so shared records: one record for each commit would take longer to scan, and was not run.
The scenario's first run reported a wrong total, which was its own fault: an earlier step of that scenario also changes the credit limits.

## Under faults

`strandlab faults --only history` follows the feed over HTTP and takes 22 exports, while real processes are killed, paused, cut off and lose power, and a voter is replaced.
With seeds 1 to 3, each of about 7,200 commits, the rebuilt tables and a later `export --at` equalled every one of those exports.
Its first run failed because the checker took a `create` for a row. The consumer's node is the admin's, and the only change of schema is a new table.

## A restore of any size

Not built. Sending the rows is only the first limit: one commit's delta and record must also fit 64 MiB, so running the restore on the leader would gain little.
Several commits would show members a ledger that is half restored, and leave it so if the admin's device died. It needs pages that are staged out of sight and switched to by one commit, as an index's are.

## The other tests, with a history

The tests of the node, disks, pools, hosts, copies, transactions and recovery were run once with a history in every strand, and so were 60 seeds of the simulator.
That found [one bug](bugs/removed-voter-spins-on-its-history.md). The other failures all demand that a large write, its results or an index is staged, which such a strand doesn't do, or that a strand has no history. The node's sweeps of failed calls didn't finish in the time allowed.
